# A customer with a thousand switches could not fail over while one of them was off

Bug A61. Fixed. Effect: outage.

**Found by** a tester.

**How it showed.** A hub had 1,000 offices, each behind its own switch, and one was off. It was called protected. Its gate could not be moved, and when that stopped, the hub stayed down.

**Cause.** While any path is impaired, `StandbyCheck` and `LeaveRequest` listed every switch twice. From about 920 on they were longer than a record may be, and were dropped as malformed.

**Fix.** A signal names 1,700 switches at most, the lost and the poor first, and no longer says which are clean, as no receiver read that. A node counts as better than one whose list is full only if it has lost nothing that the other has not. Paths decide only when a gate is asked to leave, so the rules of ownership and their model are as they were.

**Test.** `tests/ownership/standby_test.cc`: `*.OfAHub*`.

**Cost.** If over 1,700 of a customer's switches are lost, its standby takes itself for worse than the gate, and fails over only after the wait for such a case. The signals' layout is unchanged.
