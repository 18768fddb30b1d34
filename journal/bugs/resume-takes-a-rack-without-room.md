# A resumed patch took a rack that was back in service without checking for room

Bug RD2. Fixed. Effect: drain.

**Found by** an independent tester.

**How it showed.** A rack had failed, and was undrained for the day. An I/O node elsewhere was drained. `--resume` restarted the rack, which left one I/O node in service.

**Cause.** Nodes that the log called taken were patched first and unchecked, as if they were still drained.

**Fix.** A resumed patch asks the site. A node that is no longer drained counts as untouched, so it gets every check, and `--at-once` holds for it.

**Test.** `tests/cli/test_patch_windows.py`, `test_a_resume_checks_for_room_before_it_takes_a_rack_that_is_back_in_service`.

**Cost.** None.
