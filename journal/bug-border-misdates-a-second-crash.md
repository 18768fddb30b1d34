# A reflector keeps a dead route for 135 s if its customer crashes twice and then the borders restart

Bug BD22. Open. Effect: routing.

**Found by** an independent test of the borders, BD22.

**How it showed.** A customer lost both hosts twice, and then all hosts restarted. The reflector kept a dead route for 135 s.

**Cause.** By reading: an absent neighbour keeps the customer's outage at the first crash, so the restarted border takes its
routes for withdrawn.

**Until it is fixed.** Disable neighbours that are switched off.

**Test.** `tests/interop/test_border_misdates_a_second_crash.py`. No fix has been tried.
