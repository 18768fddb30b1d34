# When a reflector with RT constraint restarts gracefully, the borders withdraw all of the site's routes from it

Bug BD11. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD11.

**How it showed.** GoBGP with RT constraint was back 1 s after a kill. A PE behind it lost all 200 routes 5 s later.

**Cause.** Each side waits for the other's End-of-RIB. After 5 s `Peer::end_memberships` removes the old memberships, and so every
route.

**Fix.** A pause of 5 s in a reflector's memberships releases only End-of-RIB. The old ones stay until its own End-of-RIB for them, or for 120 s.

**Test.** `tests/border/restart_test.cc`: `AReflectorThatNamesItsTargetsOnlyAfterEndOfRibLosesNoRoute`. On real processes, `tests/interop/test_reflector_with_rt_constraint_restarts.py`.

**Cost.** A reflector that never ends its memberships is sent the routes of its old targets for 120 s.
