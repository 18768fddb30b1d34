# A command that exits right after restarting `perchd`, with a reboot to come, makes a patch take controllers down together

Bug VF3. Fixed. Effect: drain.

**Found by** an independent test of the controllers' fixes, VF3.

**How it showed.** The command restarted `perchd` and exited 0.3 s later, as `apt upgrade && reboot` would. The shutdown stopped `perchd` 7 s after that.
The patch took the first restart for the controller's return and went on, until all three were off.

**Cause.** The watch that fixed [PT2](command-restarts-twice.md) ended at once if the controller was not up, or still had its old incarnation (`cli/operating/patch.cc`).
For a second or more after a restart, that is how the leader shows it.

**Fix.** After a wave's commands, if it has a controller, the patch always lets 10 s pass before it looks for the return. It checks its promises meanwhile.
Nothing that the site shows in that time tells a first restart from the last, so the wait has no condition.

**Test.** `tests/interop/test_command_restarts_twice.py`, the case `exit_right_after_the_restart`.

**Cost.** Up to 10 s for each controller, and again for one that a resumed patch finds unfinished. None if the command returns at once and the reboot takes longer than that.
