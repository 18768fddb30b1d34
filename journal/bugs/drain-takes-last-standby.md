# A drain took every customer's last standby, and said "safe to switch off"

Bug N9, Q8. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With one of three I/O nodes dead or without an uplink, the drain of a second ended as done, with none
of twelve customers protected.

**Cause.** A drained node was given up as a standby whether or not another could be had.

**Fix.** As a drained host keeps a shadow that nobody can take, a drained I/O node stays the standby, or changes seats
with it. The drain and its dry run are then blocked, and say why. `--unprotected` lets it go on.

**Test.** `tests/sim/drain_answers_test.cc`, `TheLastStandbyIsNotSafeToSwitchOffWhileTheThirdIoNodeIsDead` and
`TheLastStandbyIsNotSafeToSwitchOffWhileTheThirdIoNodeLacksASwitch`; `tests/interop/test_brief_promises.py`,
`test_a_drain_that_takes_the_last_standby_is_not_called_safe`; `tests/controller/drain_under_a_new_leader_test.cc`,
`KeepsTheLastStandbyUntilThereIsAnotherOrTheOperatorGivesItUp`.

**Cost.** Such a drain now needs `--unprotected`. One customer can still lose its standby to a drain: if the only
other node is ruled out by that customer's silence to its probes alone, since no customer may hold up a drain in that way.
