# A cluster that was founded while no disk was mounted erased each good disk that came back

Bug A72. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** All controllers started before their volumes were mounted, and founded a blank cluster. The operator
mounted the volumes and restarted them one at a time. Each erased its log and joined, and the whole config was lost.

**Cause.** A disk whose member was not in the quorum's list joined afresh. That is safe only if the quorum has the same
history, and nothing compared the clusters' ids.

**Fix.** A controller whose log is of another cluster leaves it alone, waits, and says why. When a majority are back on their
own disks the blank cluster has no quorum, and they resume.

**Test.** `tests/daemon/test_etcd_membership.py`: `test_a_cluster_that_was_founded_without_the_disks_erases_none_of_them`.

**Cost.** A disk from another site, or from before a restore to empty disks, must be emptied by hand before it joins.
