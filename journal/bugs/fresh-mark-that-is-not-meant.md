# A leftover force-recovery file can erase a controller's newer etcd data within the hour

Bug Z47. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A controller was marked and stayed off. The other two led and acknowledged a change. One of them lost its disk, and it and the marked one started before the third, whose disk was then erased. It is what [Z42](mark-that-is-no-longer-meant.md) has left.

**Cause.** The controllers that answer see a fresh mark, an empty disk and a silent third, which is exactly the state for which the step exists.

**Tried.** A mark needs a majority to answer, is read again at each try, and lapses in an hour. Waiting for the third controller would end the loss, and with it every recovery from a machine that is really gone.

**Fix.** [The mark is gone](../one-way-to-recover.md), and a leftover one is ignored. A recovery founds a new cluster, which takes every controller.

**Test.** `tests/daemon/test_etcd_membership.py`: `test_a_leftover_sole_survivor_mark_loses_no_write`.

**Cost.** A machine that is really gone must be replaced before the recovery.
