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

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_export.py`: `test_no_change_from_before_or_after_a_recovery_is_lost_whenever_the_power_went`;
`tests/daemon/test_etcd_membership.py`: `test_a_learner_whose_data_differs_does_not_vote`.

**Cost.** The sole-survivor step starts etcd twice, which takes a second or a few longer. A joining member reads all
data once more.
