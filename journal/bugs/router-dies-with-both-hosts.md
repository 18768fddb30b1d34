# A router that dies together with both of its customer's hosts keeps its routes, though its BFD is down

Bug BH1. Fixed. Effect: routing.

**Found by** an independent test of [BFD at the gate](../bfd-at-the-gate.md), with BIRD as the router. It was the same before BFD moved there.

**How it showed.** Owner and shadow were killed as a router with BFD at 3 x 300 ms was cut off. After 15 s the replacement showed that BFD session as down, and another customer still had the router's route.
With only the owner lost, the route went within 0.5 s at 3 x 100 ms.

**Cause.** The replacement has no routes of that router to remove. The gate and the borders keep the old ones until its End-of-RIB, for which it awaits every router, [for up to 75 s](../../docs/guarantees.md#4-crashes).
That stays within the 120 s that are promised, but not within BFD's time.

**Fix.** A sandbox already dropped a restarting router's routes once its BFD had timed out and it answered no ARP. A replacement now stops waiting for such a router's table too, and so can send its End-of-RIB.
BFD alone would not do, as a live router may end it with the BGP session that the crash has cost it.

**Test.** `tests/interop/test_router_dies_with_both_hosts.py`.
