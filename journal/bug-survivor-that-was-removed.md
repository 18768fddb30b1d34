# A disk whose member has been removed from etcd must be rebuilt by hand to be the sole survivor

Bug A73. Open. Effect: recovery.

**Found by** a tester.

**How it showed.** A running controller was revoked, so the others removed its member. Then their disks were lost. With a new key and the
mark, its etcd ended with "panic: removed all voters" at each try. Nothing is erased, and the site has no leader.

**Cause.** The log holds the member's own removal. `--force-new-cluster` adds it again under the same id, which etcd refuses for good.

**Tried.** `etcdctl snapshot restore` makes a new log from the database, and the step then works. We did not make that automatic: a controller
cannot tell this end of etcd from others, after which the log may hold more than the database, and it does not need `etcdctl` installed.

**Test.** `tests/daemon/test_sole_survivor.py`: `test_the_disk_of_a_member_that_was_removed_can_be_the_sole_survivor`, which passes with
the commands below, and is expected to fail without.

**Cost.** None.

**Until it is fixed.** Stop that controller, run this in its `data_dir`, mark it and start it:
`mv etcd etcd.kept && etcdctl snapshot restore etcd.kept/member/snap/db --skip-hash-check --data-dir etcd --initial-cluster-token "$(cat /proc/sys/kernel/random/uuid)"`.
That makes a new cluster, and the token gives it an id that no other has. So empty the `data_dir` of every other controller, also of one that
is switched off, before it starts again. With its old disk it does not join, and says "this disk is of another cluster". Empty it then:
the new cluster is no mistake.
