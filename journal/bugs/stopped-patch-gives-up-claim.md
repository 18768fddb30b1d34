# A patch that stopped gave up its claim while a reboot was pending, and the next took the quorum away

Bug A40. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** The command returned 0 and rebooted a controller 10 s later. Meanwhile a host restarted, which
stopped the patch. A second patch was let in, and took another controller. Both were down together.

**Cause.** A patch kept its claim only for a command that was still running, and the leader took any claim back. Also, a
log that was deleted and begun again often got the same inode, and with it the old patch's claim.

**Fix.** The leader does not take a claim back while it awaits the restart of a controller, however the command ended. A
patch does not give it back while any node whose command has succeeded is yet to return. A host or I/O node whose
command has failed needs no claim, as it stays drained. A log begins with a random number, which is part of the claim's
id.

**Test.** `tests/controller/late_request_test.cc`: `CannotBeGivenBackWhileACommandMayYetRestartAController`;
`tests/interop/test_patch_safety.py`:
`test_a_patch_that_stops_keeps_others_out_until_its_command_has_restarted_the_node`.

**Cost.** Such a patch must be resumed, or else its node restarted and 30 s waited, before another can begin. An older
`perch` cannot resume a newer one's log.
