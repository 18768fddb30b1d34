# In a gate's move, the packets of one circuit passed those of another

Bug KN29a, KN29. Fixed. Effect: routing.

**Found by** the simulator, after other changes had shifted its timing. It also accounts for KN29, the packets that the lab found reordered in plain drains.
Before the fix, drains of gates reordered 42 and 21 of 4.8 million packets, and a drain of hosts that moved no gate none of 16 million. After it the same drains of gates reordered none, nor did `drain-150` of 74 million.
Five were still reordered as gates moved at 95% of their capacity.

**How it showed.** Two packets between one pair of switches were reordered in a planned move of the gate. In the trace, no two packets of one circuit and switch changed places.

**Cause.** A gate that forwards by its table sends data a round trip before the owner's announcements. A switch so learned the new gate for one circuit at a time.
That circuit's frames waited in the new gate's `Merge`, while later frames of the others were relayed by the old gate and left at once.

**Tried.** The new gate sent a gratuitous ARP on each circuit as it opened. That kept the order, but broke the simulator's rule that a gate lets out no such frame unless a host has sent it, and the circuits' counters.
Having the lab compare the order only within a circuit was rejected, as that is a weaker check.

**Fix.** In a planned move the new gate holds the data until the owner has answered, which comes with its announcements, or for 10 ms.

**Test.** `ParkedOrPunted.ARecallWhileTheGateChangesLosesNothing` in tests/sim/parking_test.cc (of 0.2.1). It is now in `tests/sim/punts_test.cc`, and [fails again](gate-move-reorders-beside-punts.md).

**Cost.** A gate's planned move delays packets by one more round trip to the owner. A switch still learns circuits apart if the owner takes over 10 ms,
if the announcements are paced because there are many, or if it is an EVPN leaf, which goes by routes.
