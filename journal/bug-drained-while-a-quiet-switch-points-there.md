# An I/O node is "safe to switch off" while a quiet switch still points at it

Bug KN16. Open. Effect: drain.

**Found by** a reading of the project's own records, KN16.

**How it showed.** In the simulator, a switch with a static entry for the gate sent nothing during that gate's drain. The drain was `done`, and turned `blocked` once frames came again.

**Cause.** [Only stray frames show](bug-drained-while-a-switch-still-sends-there.md) that a switch has not followed.

**Until it is fixed.** Give switches no static entries for sandboxes, and look at the drain again just before you switch the node off.

**Test.** `tests/sim/quiet_switch_test.cc`. No fix has been tried.
