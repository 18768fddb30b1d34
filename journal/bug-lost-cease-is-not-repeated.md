# If one packet is lost as a circuit is removed, its router is never told

Bug KN28. Open. Effect: routing.

**Found by** a reading of the project's own records, KN28.

**How it showed.** In the simulator, a switch heard nothing for the 50 ms in which a circuit was removed. Two seconds later the change was in effect, and the router's session was still up.

**Cause.** [The Cease is sent once](bug-removed-circuit-says-nothing.md). So is [the last router advertisement](bug-no-final-router-advertisement.md), which has no test of its loss.

**Until it is fixed.** Disable the neighbour first, and remove the circuit afterwards.

**Test.** `tests/sim/lost_cease_test.cc`. No fix has been tried.
