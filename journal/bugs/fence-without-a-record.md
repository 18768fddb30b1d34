# After a restore, nodes that had died with the controllers could not be fenced

Bug S11. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** The status advised `perch fence host-0 io-0`, which answered that there is no such node.

**Cause.** Only nodes with a record could be fenced, but restored terms name processes that never reported to the new
etcd.

**Fix.** A fence goes by every process that a term, a VNI or the era names.

**Test.** `tests/sim/restore_under_faults_test.cc`: `NodesThatDiedWithTheControllersCanBeFenced`

**Cost.** None known.
