# A reflector keeps a dead route for 135 s if its customer crashes twice and then the borders restart

Bug BD22. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD22.

**How it showed.** A customer lost both hosts twice, and then all hosts restarted. The reflector kept a dead route for 135 s.

**Cause.** By reading: an absent neighbour keeps the customer's outage at the first crash, so the restarted border takes its
routes for withdrawn.

**Fix.** The leader's list dates a client from when it last served having ended its table to that border.

**Test.** `tests/sim/borders_test.cc`: `ARestartedBorderDatesItsEndOfRibByACustomersSecondCrash`. On real processes, `tests/interop/test_border_misdates_a_second_crash.py`.

**Cost.** None.
