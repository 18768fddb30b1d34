# A restore gave two owners to a customer whose nodes were cut off

Bug K2, Q4. Fixed. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** After etcd was set back or restored, a customer whose gate and standby were cut off was placed again.
Two gates spoke for it, its sessions reset again and again, and the status named no problem.

**Cause.** The new era waited only for the I/O nodes in etcd. Empty disks know of none, and an old disk lacks those
added since.

**Fix.** A backup lists the I/O nodes, and a host's complete report names those in its terms. The era waits for all of
them, and for at least 3 s so that such hosts can be heard. A node that was fenced before the loss is awaited too, and
an old record of a node no longer proves that a later process is gone. No node is released meanwhile. An I/O node that
is younger than the backup, and cut off together with every node that shares a term with it, is named by nothing and
still cannot be awaited.

**Test.** `tests/sim/unlisted_gate_test.cc`; `tests/controller/era_wait_test.cc`:
`IncludesAnIoNodeThatOnlyTheBackupNames`, `IncludesAnIoNodeThatWasFencedBeforeTheLostWrites`;
`tests/interop/test_brief_promises.py`: `test_a_restore_makes_no_second_owner_of_a_customer_whose_nodes_are_cut_off`

**Cost.** Nothing is placed or repaired in an era's first 3 s. A restore onto other machines waits until the old I/O
nodes are fenced, and a dead one must be fenced again in each era. Backups, reports and the records of eras and nodes
have new fields.
