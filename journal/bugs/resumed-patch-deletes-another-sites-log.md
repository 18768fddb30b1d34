# A patch that is resumed in one site deletes the log of another

Bug U14. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** A patch of one site had stopped. A patch of a second, in the same folder, was told to give `--resume`, finished, and deleted the log. The first could not be resumed, and its claim stayed.

**Cause.** A patch deleted the log when its own sites were done.

**Fix.** It keeps a log in which another site has a node that is not done, and says so.

**Test.** `tests/cli/test_fleet.py`: `test_a_patch_keeps_a_second_out_is_resumed_after_a_kill_and_covers_every_site`.

**Cost.** None.
