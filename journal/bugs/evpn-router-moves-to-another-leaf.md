# Behind the guide's leaves, packets do not follow a MAC address to another leaf for 25 to 30 s

Bug PB1. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB1.

**How it showed.** A MAC address moved to another leaf. Perch followed after 24 to 30 s, and a third leaf after 0.2.

**Cause.** The leaf swallows gratuitous ARP, and announces a route with no IP address, which `Vtep::on_update` ignores.

**Fix.** A winning route without an IP address moves all addresses of its MAC, on the core too.

A leaf that swallows a gratuitous ARP and announces no route for it tells nobody in the fabric that an address has passed to another MAC. The guide now prescribes leaves that learn from the ARP which they suppress.

**Test.** `tests/node/evpn_test.cc`: `PacketsFollowARouteWithoutAnAddress`; `tests/interop/test_evpn_router_moves_to_another_leaf.py`.

**Cost.** None.
