# Behind the guide's leaves, packets do not follow a MAC address to another leaf for 25 to 30 s

Bug PB1. Open. Effect: routing.

**Found by** an independent test of other routers' faults, PB1.

**How it showed.** A MAC address moved to another leaf. Perch followed after 24 to 30 s, and a third leaf after 0.2.

**Cause.** The leaf swallows gratuitous ARP, and announces a route with no IP address, which `Vtep::on_update` ignores.

**Until it is fixed.** Have the leaves announce MAC/IP routes.

**Test.** `tests/interop/test_evpn_router_moves_to_another_leaf.py`. No fix has been tried.
