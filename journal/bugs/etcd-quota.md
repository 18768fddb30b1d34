# At etcd's quota the site had no leader, and nothing said why

Bug S15. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** 93 rollbacks of a large config within a minute filled etcd's 2 GB. It refused all writes from then
on, and the status said only that a leader was being elected.

**Cause.** etcd compacted by time alone, keeping one to two minutes. Nothing defragmented it or withdrew its alarm.

**Fix.** Each supervisor compacts whenever its database has grown by 128 MB. If the quota is reached all the same, it
compacts, defragments and withdraws the alarm. The status of a site without a leader gives etcd's reason, also for an
etcd of one's own, which Perch does not look after.

**Test.** `tests/daemon/test_etcd_quota.py`:
`test_a_burst_of_large_changes_does_not_leave_the_site_without_a_leader_for_good`,
`test_a_full_database_is_given_room_and_its_alarm_withdrawn`; `tests/daemon/test_external_etcd.py`:
`test_the_status_says_when_it_is_full`.

**Cost.** None known.
