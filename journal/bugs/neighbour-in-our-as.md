# A neighbour in the site's own AS was accepted, and discarded every route

Bug F29. Fixed. Effect: routing.

**Found by** a review, with BIRD.

**How it showed.** With `asn: 64500` in a site of AS 64500, the session was Established and Perch counted 2 routes as advertised. BIRD imported none.

**Cause.** The router took the session for iBGP, and Perch prepended its AS as on any customer session. A customer's config was checked without the site's, so only a `local_as` equal to `asn` was refused.

**Fix.** An apply that would bring such a neighbour about is refused, also by a change of `site.asn`. The error names two remedies: another AS for the router, or `local_as` with `allowas_in`.
One that is stored already, or comes from a backup or a rollback, stays and behaves as before.

iBGP toward customers was considered and not built. Leaving out the prepend is easy, but then nothing stops a route from returning to a dual-homed office. That takes route reflection, with its attributes carried across the backbone (RFC 6368).

**Test.** `tests/controller/own_as_neighbour_test.cc`, and `test_a_router_in_the_sites_as_is_refused_with_a_remedy_that_works` in `tests/interop/test_peer_diagnosis.py`.

**Cost.** A router that was set up to accept its own AS can no longer be added that way.
