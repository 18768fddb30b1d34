# A reflector that is back after 80 s gets a border's End-of-RIB before its routes, so other PEs drop them

Bug BD10. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD10.

**How it showed.** A reflector restarted and was back after 85 s. A PE behind it lost nearly all of 50,000 live routes.

**Cause.** A border's deadline for End-of-RIB runs from the end of the last session, even if it was the peer that restarted.

**Fix.** For a peer that has restarted, the deadline counts from its return. Sandboxes and borders share that rule, in `src/bgp/restart_helper.h`.

**Test.** `tests/border/restart_test.cc`: `AReflectorThatRestartsLateIsSentItsRoutesBeforeEndOfRib`. On real processes, `tests/interop/test_border_ends_rib_before_its_routes.py`.

**Cost.** None.
