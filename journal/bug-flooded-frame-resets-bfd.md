# One flooded frame makes a later move of the gate reset BFD

Bug K13. Open.

**How it showed.** A minute after one flooded frame the gate moved, the switch took 250 ms to learn, and BFD at 3 x 100 ms fell.

**Cause.** The switch is taken for one that floods, and BFD packets, being identical, are dropped as duplicates.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/once_flooded_switch_test.cc`: `OnceFloodedSwitch.CostsAMoveOfTheGateNoBfdPacket`.

**Until it is fixed.** Use 3 x 300 ms behind switches that learn slowly.
