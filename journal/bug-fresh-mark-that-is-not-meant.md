# A leftover force-recovery file can erase a controller's newer etcd data within the hour

Bug Z47. Open. Effect: config.

**Found by** a tester.

**How it showed.** A controller was marked and stayed off. The other two led and acknowledged a change. One of them lost its disk, and it and the marked one started before the third, whose disk was then erased. It is what [Z42](bug-mark-that-is-no-longer-meant.md) has left.

**Cause.** The controllers that answer see a fresh mark, an empty disk and a silent third, which is exactly the state for which the step exists.

**Tried.** A mark needs a majority to answer, is read again at each try, and lapses in an hour. Waiting for the third controller would end the loss, and with it every recovery from a machine that is really gone.

**Test.** Expected to fail: `tests/daemon/test_etcd_membership.py`: `test_a_fresh_mark_that_is_not_meant_erases_no_disk`.

**Cost.** None.

**Until it is fixed.** Delete a mark as soon as you decide against it. If its machine is off, empty that `data_dir` before `perchd` next starts there.
