# One flooded frame makes a later move of the gate reset BFD

Bug K13. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** A minute after one flooded frame the gate moved, the switch took 250 ms to learn, and BFD at 3 x 100 ms fell.

**Cause.** The switch is taken for one that floods, and BFD packets, being identical, are dropped as duplicates.

**Fix.** BFD for the sandbox is never filtered, as a copy of it does no harm. A switch is still taken for one that floods for 150 s after one flooded frame, so other frames that are identical byte for byte can still be dropped in a move during that time, as guarantees.md says of switches that flood.

**Test.** `tests/sim/once_flooded_switch_test.cc`, `OnceFloodedSwitch.CostsAMoveOfTheGateNoBfdPacket`.

**Cost.** Behind a switch that floods, the sandbox gets BFD packets twice while the old gate relays.
