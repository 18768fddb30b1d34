# A dead reflector outvotes the withdrawals of a living one for 112 s, if that one has no graceful restart

Bug RV12. Open. Effect: routing.

**Found by** an independent test of recoveries, RV12.

**How it showed.** One of two reflectors died, and the other withdrew a route. The customer's router heard of that after 112 s.

**Cause.** A border never counts a peer without graceful restart as in step, so that peer cannot outvote a dead one.

**Until it is fixed.** Turn graceful restart on at every reflector, as the printed configs do.

**Test.** `tests/interop/test_reflector_without_graceful_restart.py`. No fix has been tried.
