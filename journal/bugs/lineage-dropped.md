# After the upgrade, a disk from before a sole survivor put a good disk out

Bug OS8. Fixed. Effect: recovery.

**Found by** an independent test of what Perch assumes of the kernel and etcd, OS8.

**How it showed.** A controller that was off during a recovery of 0.1.0 came back as the site was upgraded. A good controller then called its own disk old, and there was no leader.

**Cause.** The record's `lineage` was no longer read, so Raft indexes of two histories were compared.

**Fix.** It is read, stored, told and compared again. A disk that lacks it matches any, since 0.2.0 has dropped it from good disks.
So a site that has already run 0.2.0 must still empty such a disk first: nothing is left there to tell it by.

**Tests.** `tests/daemon/standing_test.cc`; `tests/interop/test_disk_from_before_a_sole_survivor.py`.

**Cost.** One optional key in `record.json`.
