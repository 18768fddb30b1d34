# A blackhole route with NO_EXPORT never reached the upstream router

Bug G349. Fixed. Effect: routing.

**Found by** a review, with BIRD on a running site.

**How it showed.** A customer announced a host with BLACKHOLE and NO_EXPORT, as routers usually do. The route stopped at the `internet: gateway` customer, so the attack would still have crossed its circuit.

**Cause.** A gateway's sessions are external, so it obeyed NO_EXPORT.

**Fix.** A gateway passes on a customer's route with BLACKHOLE in spite of NO_EXPORT, and leaves both on it. Removing NO_EXPORT at the customer's sandbox would have been simpler, but would let the route spread beyond the upstream router.

**Test.** `tests/interop/test_internet_access.py`: `test_only_a_blackhole_route_reaches_the_upstream_router_despite_no_export`.
