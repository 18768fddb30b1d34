# A drain exits 0, and a patch goes on, while a silent switch may still point at the node

Bug KN16b. Open. Effect: drain.

**Found by** an independent reading of the tests that had changed. It is what [KN16](drained-while-a-quiet-switch-points-there.md) left, whose test had come to accept it.

**How it shows.** A switch with a static entry for the gate passes no frame during that gate's drain. The drain is `done`, with the switch as `untested`.

**Cause.** Such a switch looks like one whose routers are off (`controller/api/untested.cc`).

**Until it is fixed.** Do not switch off an I/O node whose drain names an untested switch, until you have looked at that switch.

**Test.** `QuietSwitch.ThatMayNotHaveFollowedHoldsUpTheOldGatesDrain` in `tests/sim/quiet_switch_test.cc`.
