# After the sole-survivor step etcd's members held different data, and later changes vanished with one disk

Bug S1, Q1. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** All controllers lost power, and the site went on from one disk. Three changes were then acknowledged,
and the members held 3, 0 and 0 of them. The status said 3/3 ready.

**Cause.** `--force-new-cluster` cuts the log at the last commit index on disk, but the database has often applied one
entry more. Until etcd's first snapshot, at 10,000 entries, a joiner replays the log. It then numbers its revisions one
lower, and every compare-and-set of the leader fails on it.

**Fix.** The survivor's member is first run until it has taken a snapshot, so joiners are sent its database. The mark
stays until all that is done, so a crash only repeats it. And no learner is promoted, whatever the reason for its
joining, until all its keys, values and revisions have been compared with a voter's. One that differs joins afresh.

**Test.** `tests/daemon/test_sole_survivor.py`:
`test_a_change_after_the_sole_survivor_step_outlives_the_loss_of_one_controller`,
`test_every_member_holds_a_change_that_is_acknowledged_afterwards`,
`test_a_change_that_is_acknowledged_afterwards_survives_the_crash_of_one_controller`,
`test_the_members_are_equal_whenever_the_power_was_lost`, `test_a_learner_whose_data_differs_does_not_vote`.

**Cost.** The sole-survivor step starts etcd twice, which takes a second or a few longer. A joining member reads all
data once more.
