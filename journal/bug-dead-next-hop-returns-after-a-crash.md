# When both hosts are lost, a static route whose router has long been off takes the traffic from its working backup for 4 s

Bug CT2. Open. Effect: routing.

**Found by** an independent test of the circuits, CT2.

**How it showed.** After both hosts were killed, a static route whose router was long off took its backup's packets for 4 s.

**Cause.** A replacement presumes every next hop alive, and its route replaces the gate's right one.

**Until it is fixed.** Give such a route `bfd`.

**Test.** `tests/interop/test_dead_next_hop_returns_after_a_crash.py`. No fix has been tried.
