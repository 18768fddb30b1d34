# Customers stay on a gate that has lost their switch, though a drained I/O node reaches it

Bug H4. Fixed. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator one of two I/O nodes was drained and still running. The other then lost the customers' switch. Their
sessions fell, and stayed down until somebody undrained the first.

**Cause.** A repair takes a drained node when nothing else is left. A gate that has lost a path is alive, so it is left by a move, and no move did.

**Fix.** Such a move takes a drained node too, as its last choice, unless only one customer's word says that the path is lost. The drain is `blocked`
meanwhile, and ends by itself once the path is mended.

**Test.** `tests/sim/stranded_standby_test.cc`: `NewGateWithoutASwitch.GivesItsCustomersToADrainedNodeUntilThePathIsMended`.

**Cost.** If the drained node is switched off after all, the customers are as they were. But it is now their gate, so if it goes together with an owner,
that customer [waits for a fence](gate-and-host-lost.md).
