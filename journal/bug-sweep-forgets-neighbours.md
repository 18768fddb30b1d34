# The gate carries a large LAN through the loss of both hosts, and then loses its packets for 6 s as the recovery ends

Bug GT2, CT15. Open. Effect: routing.

**Found by** an independent test of the gates, GT2, and an independent test of the circuits, CT15.

**How it showed.** As a recovery ended, a LAN of 2,000 stations lost about 2,000 packets in 6 s.

**Cause.** The replacement learns no station while the gate has it. `Adjacencies::sweep` removes them all at once, and only 200 a
second are resolved.

**Until it is fixed.** Nothing need be done. The loss ends within seconds.

**Test.** `tests/interop/test_sweep_forgets_neighbours.py`. No fix has been tried.
