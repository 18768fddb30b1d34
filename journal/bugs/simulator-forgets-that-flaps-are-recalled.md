# The simulator took a true report of flapping for a site that had not recovered

Bug ME2. Fixed. Effect: tests.

**Found by** `perch-sim --backbone borders --ordeal chaos 1144`, which ended `degraded`, with `backbone_flapping` and `router_flapping`.

**Cause.** One I/O node lost 39% of its packets for 213 s, and the other was drained for two minutes of that. Sessions were reset until it was undrained, and none after.
One router's last three resets took 145 s, so [the status shows them for as long again](../not-known-to-work.md#flapping), as documented. The simulator wanted `healthy` within 60 s.

**Fix.** All else is still due within 60 s, and no reset or loss after that is excused. If those two problems are then the only ones, they must end no longer after the last fault than the faults took.

**Test.** `tests/sim/test_simulate.py`: `test_sessions_that_were_reset_for_minutes_are_not_called_flapping_for_longer_than_that`.
