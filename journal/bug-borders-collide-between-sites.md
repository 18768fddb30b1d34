# Two sites' borders get the same addresses, and `perch check` says that nothing collides

Bug ST12. Open. Effect: routing.

**Found by** an independent test of the store, ST12.

**How it showed.** Two sites' borders had the same two addresses, and `perch check` found no collision.

**Cause.** Borders keep their addresses when the pool moves, and `/v1/identities` does not list them.

**Until it is fixed.** Compare the sites' `borders.addresses` by hand after a change of `sandbox_addresses`.

**Test.** `tests/interop/test_borders_collide_between_sites.py`. No fix has been tried.
