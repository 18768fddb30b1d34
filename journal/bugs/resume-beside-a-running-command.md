# A resumed patch ran its command beside the earlier one, and two controllers went down together

Bug U18. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** One controller's upgrade outlasted `--timeout`, or `perch` was killed. `--resume` ran the command again at once, saw the node restart, and took the next controller. Then the first command ended and restarted its node too, and the site had no quorum.

**Cause.** The log had nothing of a command that had begun.

**Fix.** The log has the process id and the start time of each command's shell. A resumed patch first waits for those that still run, and keeps its claim if it gives up. It does not wait for that of a host or an I/O node that it leaves out, which stays drained.

**Test.** `tests/cli/test_answers.py`: `test_a_resumed_patch_runs_no_command_beside_the_earlier_one`.

**Cost.** A command that hangs must be ended before the patch goes on; the message names its process. Only the shell on the same machine is seen: not what goes on at the node after `ssh` has been killed, nor a command that was begun in the instant before `perch` was killed.
