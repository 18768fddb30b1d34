# `perch patch --resume` rebooted two controllers at once

Bug N8. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** A command rebooted a controller and failed, as ssh does. The patch was resumed while the machine was
down, and the repeated command asked for another reboot. The patch took the return from the first for the end of the
second, and went on to the next controller.

**Cause.** The process that the command was to end was noted even for a node that was down, so any process counted as
new.

**Fix.** A command is run only for a node that is up. A restart that a failed command has asked for, and that has not even
begun when the patch is resumed, still cannot be told from that of the repeated command. So after a command that fails
but has scheduled a reboot, wait for that reboot before you resume.

**Test.** `tests/interop/test_patch_safety.py`:
`test_a_resumed_patch_does_not_take_an_earlier_restart_for_that_of_its_command`.

**Cost.** A node that a failed command has left down must be started before the patch goes on. The patch says what it
waits for.
