# Under a new leader, a site that awaited its restore passed for empty again

Bug XA5. Fixed. Effect: config.

**Found by** an independent test of the fix for ST8, XA5.

**How it showed.** A site had lost its disks, and its controller restarted while its I/O node was paused. `perch delete customer acme` then
deleted the other site's acme.

**Cause.** Only the gates' reports showed that config was lost, and each leader starts with none.

**Fix.** A blank site also refuses those reads, and deletions, once any node has made it begin an era. That is stored.
This alone left a moment before the first node's call, in one start of three. So a blank site's leader holds those reads for its first 3 s.

**Test.** `AwaitedRestore.IsKnownToANewLeaderThatHearsNoIoNode` in `tests/controller/stored_changes_test.cc`;
`tests/interop/test_lost_config_under_a_new_leader.py`.

**Cost.** A site that lost its disks refuses them until its `site` is restored or applied, even if it had no customer. A new site's first reads wait up to 3 s.
