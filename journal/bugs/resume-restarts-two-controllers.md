# A resumed patch restarted two controllers of three at once

Bug RD1. Fixed. Effect: drain.

**Found by** an independent tester.

**How it showed.** The command had failed for one controller, and under `--skip` for the next. A plain `--resume` ran both commands together, and the site had no quorum while they rebooted.

**Cause.** All nodes of a role that earlier runs had taken went as one wave. That is safe for drained nodes, but a controller has no drain, and the wave's members were excused from voting.

**Fix.** Controllers go one by one there too. None goes while an earlier command may yet restart another.

**Test.** `tests/cli/test_patch_windows.py`, `test_a_resume_takes_the_controllers_that_have_failed_one_by_one`.

**Cost.** None.
