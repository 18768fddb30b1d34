# etcd was not compacted while its members kept restarting, and an external one was not checked

Bug F38e, F37e. Fixed. Effect: config.

**Found by** a review.

**How it showed.** In an hour of constant patching, etcd was never compacted. And `perchd controller --check` passed an external
etcd that had no compaction at all, which ends with a full database and no leader.

**Cause.** From etcd's source: its periodic compactor keeps its time in memory, and first acts one period, for us a minute, after the
*process* has started. A change of leader only pauses it, so elections are not the cause. Restarts are: members that each live for
less than a minute never compact. Our own rule would have acted at 128 MB. As for an external etcd, no call tells its flags.

**Tried.** Compacting by revisions would need no timer, but a fixed number is half an hour when idle and seconds in a drain, too
few for a learner's comparison of data. Compacting an external etcd ourselves would destroy history that its other users may want.

**Fix.** A controller compacts once whenever it has started its member. For an external etcd, a key holds the time of its own
writing, and is written again whenever the revision before it has been compacted. Once it is 3 hours old, `perch status` shows
`etcd_not_compacted`, and `--check` says so too. The check still passes, as systemd runs it before every start, and an etcd that
is weeks from full must not keep a controller down.

**Test.** `tests/daemon/test_etcd_quota.py`: `test_a_member_that_is_restarted_before_etcd_would_compact_is_compacted`;
`tests/daemon/test_external_etcd.py`: `test_the_status_and_the_check_say_when_it_is_not_being_compacted`.

**Cost.** A leader that is loading at that moment begins its read again. An external etcd gets two reads from each controller every 10 s.
