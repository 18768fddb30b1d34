# A gate's planned move can reorder two packets if the way to the gates is slow

Bug KN29b. Open. Effect: routing.

**Found by** putting back the test of [KN29a](new-gate-teaches-circuits-one-by-one.md), which had been deleted with parking.

**How it shows.** Every node is 2 ms from the I/O nodes, and three customers send 20,000 packets a second. One's gate moves just as each sends a packet that is punted. Two packets are reordered, whoever forwards.

**Cause.** Not traced. It has KN29a's symptom.

**Until it is fixed.** Nothing needs doing, unless a customer cannot bear two packets out of order. None is lost.

**Test.** `Punts.NorWhileTheGateChanges` in `tests/sim/punts_test.cc`.
