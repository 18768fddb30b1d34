# If one peer of the borders is down, a second restart 90 s after the first withdraws all of the site's routes from the backbone

Bug RV2. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV2.

**How it showed.** With one reflector off, all hosts restarted twice in 90 s. The second time a PE lost all 1,000 routes for a
moment.

**Cause.** By reading: the absent peer keeps the borders recovering, so the second fault gets the date of the first.

**Fix.** A border tells the leader which peers lack its End-of-RIB, as a sandbox does. Only those keep the first fault's date, with a copy or without. The R bit is cleared for each peer that has been told.

**Test.** `tests/border/restart_test.cc`: `ASecondFaultIsDatedByTheFirstOnlyForThePeerThatStayedAway`. On real processes, `tests/interop/test_second_restart_of_the_borders.py`.

**Cost.** None.
