# `--resume --only io` forgot a failed check, and called the patch finished

Bug QO3. Fixed. Effect: drain.

**Found by** an independent tester, at 2e35e728.

**How it showed.** The check of host-0 had failed. Resumed for the I/O nodes, the patch did not repeat it, reported no node as left, and deleted its log. `--resume --dry-run` listed nodes that were done.

**Cause.** Each run knew only the nodes of its own `--only`, and a dry run did not read the log.

**Fix.** The nodes in an earlier run's report stay in the patch, as those of other racks do. A dry run reads the log.

**Test.** `tests/cli/test_patch_windows.py`, `test_a_resume_for_another_role_forgets_neither_a_failed_check_nor_the_nodes_that_are_left`.

**Cost.** To give up a role that a patch has begun with, delete its log.
