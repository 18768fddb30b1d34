# Two sites' borders get the same addresses, and `perch check` says that nothing collides

Bug ST12. Fixed. Effect: routing.

**Found by** an independent test of the store, ST12.

**How it showed.** Two sites' borders had the same two addresses, and `perch check` found no collision.

**Cause.** Borders keep their addresses when the pool moves, and `/v1/identities` does not list them.

**Fix.** A site's `numbering` lists its borders. `perch check` and `perch apply` compare them with the other sites' borders, pools and customers.

**Test.** `tests/interop/test_borders_collide_between_sites.py`.

**Cost.** None. A site of 0.2.0 does not list its borders.
