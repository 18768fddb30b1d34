# An etcd of the wrong version made its controller erase a good disk

Bug F12. Fixed. Effect: config.

**Found by** a review.

**How it showed.** After a site had gone to etcd 3.5, one controller was given 3.4 again. etcd ended with "invalid downgrade". The
controller erased its log, and then added and removed a member about once a second.

**Cause.** Any early end of etcd was put down to the disk, and a disk that was given up was deleted. A relative, found by reading:
a lone controller that had lost only `record.json` took itself for new, and erased the site's only log.

**Tried.** Reading etcd's last words would tell this cause and miss the next. No diagnosis is sure, so none may decide on a deletion.

**Fix.** Three things, of which the first needs no diagnosis:

- A log that is given up is renamed into `set-aside-N` in the `data_dir`, where [`perchd export`](../one-way-to-recover.md) can read it.
  Only the operator deletes it. The exception is a learner's copy that this same process began and never asked to promote. It holds
  nothing that the quorum lacks, and failing joins would otherwise fill the disk. A log without its record counts as old.
- Before it retires its member, a controller compares `etcd --version` with the oldest of the voters'. If it could not join them,
  it waits and says so. When the program changes, the disk gets another try.
- The pause after a join that has failed doubles, from 1 s to 8 s.

**Test.** `tests/daemon/test_etcd_version.py`; `tests/daemon/test_export.py`: `test_a_disk_that_its_controller_has_given_up_can_still_be_exported`;
`tests/daemon/test_etcd_membership.py`: `test_a_log_without_its_record_is_not_taken_for_a_first_start`.

**Cost.** Each folder that is set aside takes at least the 64 MB of one log file. A controller whose disk is too full for a new log
stays out until the operator makes room.
