# A write that an old disk has outvoted is deleted, though the nodes still run it

Bug AP4. Fixed. Effect: config.

**Found by** an independent test of the API's clients and the upgrade, AP4.

**How it showed.** As in [the case of the old disk](unexposed-old-disk.md), but hosts and I/O nodes keep running the lost customer. The
leader learns of the loss from them, and deletes that customer, instead of waiting for the controller that has it.

**Cause.** Only a leader listened to the nodes, and by then the election had forked the log.

**What was considered.** A leader that deletes nothing while a controller is silent does not bring the write back: its holder would [set its log aside](two-leaders-after-an-old-disk.md).
Nodes could name etcd's revision, but to find that of a stopped member takes a replay of its whole disk.

**Fix.** The nodes are heard before etcd starts. Each message of the leader says how far the Raft log is committed, and a node repeats that in its Hello, which goes to every controller.
While a controller is silent and no log that answers reaches so far, no member starts. Any majority of good disks does reach it, so the loss of a minority causes no wait.

etcd tells a writer its revision and no index. Each revision takes one entry, so the supervisor samples by how much indexes lead, and adds that. The sum can fall a few entries short, but never beyond what is committed.
Just after an election that lost a write in one run of the test, so the term is taken from each commit itself.

A running member counts as falling short until it has lost its leader and read its log. At first it was given the benefit of the doubt, and one that woke from a pause outvoted the write (ZB1).

A node that has restarted since, or that does not call in the 3 s for which a start waits for witnesses, is no witness. With none, [the limit](unexposed-old-disk.md) applies.

**Test.** `tests/daemon/standing_test.cc`: `DisksThatLackWhatANodeHasHeardOfWaitForTheMissingOne`; `tests/interop/test_nodes_expose_the_old_disk.py`.

**Cost.** About 20 bytes in each message of the leader. A member that has lost its leader reads the last file of its log. A stolen node's key can keep the controllers from regaining a quorum while one of them is down;
their log names that node. Controllers and nodes of 0.2.0 take no part.
