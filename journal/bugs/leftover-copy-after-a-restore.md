# After a restore, a host with a leftover copy could never be drained

Bug S18. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** The drain still held one customer after 5 min, with nothing blocked.

**Cause.** The host was released before the leader knew which term had started. It refused, and was never asked again.

**Fix.** A release is repeated whenever a later term is known to have started.

**Test.** `tests/sim/restore_under_faults_test.cc`: `AHostThatMissedItsReleaseCanBeDrainedAfterwards`

**Cost.** None known.
