# When a reflector with RT constraint restarts gracefully, the borders withdraw all of the site's routes from it

Bug BD11. Open. Effect: routing.

**Found by** an independent test of the borders, BD11.

**How it showed.** GoBGP with RT constraint was back 1 s after a kill. A PE behind it lost all 200 routes 5 s later.

**Cause.** Each side waits for the other's End-of-RIB. After 5 s `Peer::end_memberships` removes the old memberships, and so every
route.

**Until it is fixed.** Use two reflectors, and restart one at a time.

**Test.** `tests/interop/test_reflector_with_rt_constraint_restarts.py`. No fix has been tried.
