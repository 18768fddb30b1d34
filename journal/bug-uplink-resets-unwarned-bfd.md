# A lost uplink resets BFD timers of which `perch apply` does not warn

Bug M19. Open.

**How it showed.** At 3 x 75 ms, the fastest that draws no warning, a lost uplink resets sessions in the simulator. At the 3 x 100 ms that
the warning recommends, eight such faults reset none; but on separate machines a lost uplink has taken 214 ms, and those timers allow 200.

**Cause.** The warning is worked out from the time that a silent node takes, and a lost uplink takes longer.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/lost_uplink_test.cc`: `LostUplink.ResetsNoBfdSession`.

**Until it is fixed.** Use 3 x 150 ms or slower.
