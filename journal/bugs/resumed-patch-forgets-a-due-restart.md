# A resumed patch did not wait for the restart that an earlier command had asked for

Bug C12. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** One controller's upgrade outlasted `--timeout`, and its command returned 3 s before the reboot. A resumed patch waited for that command ([U18](resume-beside-a-running-command.md)), and then took the next controller, or took that reboot for the one of the repeated command.
Two controllers went down together.

**Cause.** The log had the node's incarnation only once its command had been seen to succeed.

**Fix.** It is logged as the command begins, and struck out if that is seen to fail. A resumed patch waits while a controller whose command had an unseen end is up as that process, whether or not it is skipped.

**Test.** `tests/cli/test_answers.py`: `test_a_resumed_patch_waits_for_a_restart_that_the_earlier_command_may_have_asked_for`.

**Cost.** If such a command failed unseen, or was interrupted with `perch`, the operator must restart that controller before the patch goes on. The message says so.
