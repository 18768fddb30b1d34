# A disk whose member has been removed from etcd must be rebuilt by hand to be the sole survivor

Bug A73. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** A running controller was revoked, so the others removed its member. Then their disks were lost. With a new key and the
mark, its etcd ended with "panic: removed all voters" at each try. Nothing is erased, and the site has no leader.

**Cause.** The log holds the member's own removal. `--force-new-cluster` adds it again under the same id, which etcd refuses for good.

**Tried.** `etcdctl snapshot restore` makes a new log from the database, and the step then works. We did not make that automatic: a controller
cannot tell this end of etcd from others, after which the log may hold more than the database, and it does not need `etcdctl` installed.

**Fix.** [`perchd export`](../one-way-to-recover.md) replays the log without etcd, and passes over changes of the members.

**Test.** `tests/daemon/test_export.py`: `test_the_disk_of_a_member_that_was_removed_brings_the_site_back`.

**Cost.** None.
