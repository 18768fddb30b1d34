# A dead reflector outvotes the withdrawals of a living one for 112 s, if that one has no graceful restart

Bug RV12. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV12.

**How it showed.** One of two reflectors died, and the other withdrew a route. The customer's router heard of that after 112 s.

**Cause.** A border never counts a peer without graceful restart as in step, so that peer cannot outvote a dead one.

**Fix.** Both kinds of peer now use `bgp::RestartHelper`, for which 5 s of silence end such a peer's table.

**Test.** `tests/border/restart_test.cc`: `SilenceEndsTheTableOfAPeerWithoutGracefulRestart`. On real processes, `tests/interop/test_reflector_without_graceful_restart.py`.

**Cost.** None.
