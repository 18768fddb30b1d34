# In a recovery, disabling one neighbour ends the IPv6 last routes of another router on its circuit

Bug XC5. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC5.

**How it showed.** The other router sent both families over IPv4, and was slow to return. After `perch disable`, its IPv4 LAN answered and its IPv6 LAN did not.

**Cause.** `LostRoutes` spares a next hop on that circuit only if it is the address of a kept neighbour's session.

**Fix.** It also spares a next hop that has the MAC of a kept neighbour, and of no lost one. A next hop that was never resolved has carried no packet, and its routes still go.

**Test.** `ChangeInARecovery.OfANeighbourSparesAnotherRoutersSecondAddress`, and `tests/interop/test_disabling_a_neighbour_ends_anothers_ipv6.py`.

**Cost.** None.
