# As a long cut from the reflector heals, the first site that is back withdraws the live routes of the others

Bug RV13. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV13.

**How it showed.** Two sites were cut from their reflector for 90 s, and came back 4 s apart. The first lacked the other's route
for 2 to 3 s.

**Cause.** A border flushes stale routes at End-of-RIB. Unlike a sandbox, it does not wait for the reflector's late clients.

**Fix.** Both kinds of peer now use `bgp::RestartHelper`, which has that wait.

**Test.** `tests/border/restart_test.cc`: `AfterALongCutAReflectorsOtherClientsHaveTimeToReturn`. On real processes, `tests/interop/test_border_waits_for_no_late_site.py`.

**Cost.** After an outage of 15 s or more, a reflector's stale routes stay until its session is 10 s old, within the 115 s.
