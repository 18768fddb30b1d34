# A patch said that all nodes were patched, and ran no command

Bug U17. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** While one site's patch was unfinished, a patch of another ended, and kept the log for the first. The next patch of that other site, given `--resume` as advised, exited 0 at once.

**Cause.** [U14's fix](resumed-patch-deletes-another-sites-log.md) kept the finished site's nodes in the log as done.

**Fix.** The log forgets a site when its patch ends.

**Test.** `tests/cli/test_fleet.py`: `test_a_patch_keeps_a_second_out_is_resumed_after_a_kill_and_covers_every_site`.

**Cost.** The log has one more kind of line.
