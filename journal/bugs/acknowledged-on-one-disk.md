# Just after members were removed by hand, a change was acknowledged on one disk

Bug OS7. Fixed. Effect: config.

**Found by** an independent test of what Perch assumes of the kernel and etcd, OS7.

**How it showed.** `perch apply` succeeded right after the second `etcdctl member remove`, and one disk of three had the change.

**Cause.** The list of members was read twice a second, and no commit was checked against it.

**Fix.** After each commit the store asks the same member for the list. That member has applied the commit, and so every removal before it.
If a quorum of those members is no majority of the controllers, the outcome is unknown.

**Tests.** `tests/daemon/safeguards_test.cc`; `tests/interop/test_acknowledged_on_one_disk.py`.

**Cost.** One more call for each commit, as a rule to the member on the same machine, which answers from memory. It was not measured.
