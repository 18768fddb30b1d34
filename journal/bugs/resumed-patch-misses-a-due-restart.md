# A resumed patch did not wait for the restart of a host, an I/O node or a stalled controller

Bug C13. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** An I/O node's command outlasted `--timeout`, and the patch was resumed at once. It took the first reboot for that of the repeated command, and both I/O nodes went down together. So did two controllers, if the first stalled for 3 s while its reboot was awaited.

**Cause.** C12's fix waited only for controllers, and only while they were up as the same process.

**Fix.** The patch waits for a node of any role to be up as a new process. A skipped host or I/O node stays drained, and is not waited for. Nor is a skipped controller that is down, unless other controllers are to be patched.

**Test.** `tests/cli/test_answers.py`: `test_a_resumed_patch_waits_for_a_restart_that_the_earlier_command_may_have_asked_for`. Two older tests resumed a patch whose node had not restarted, and now restart it first.

**Cost.** If a command is interrupted or fails unseen, the operator must restart its node before the patch goes on.
