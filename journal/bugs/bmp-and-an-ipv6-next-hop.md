# With a BMP collector, a VPN route with an IPv6 next hop crashed hosts

Bug CN1. Fixed. Effect: outage.

**Found by** an independent test of clients and connectors, CN1.

**How it showed.** Another PE announced a VPNv6 route with an IPv6 next hop, at a site with `bmp` and direct peering. The
owner and the shadow of each customer that imported it aborted, again and again. Adding `bmp` to a site that held such a
route did the same.

**Cause.** The collector is sent unusable routes with their next hops as they came. `UpdateWriter` sized the next hop's field
by the route's family, and took every VPN next hop for IPv4.

**Fix.** The field is sized and written by the next hop's own family, and only an IPv4 address is mapped. The writer's other
users give it our own addresses, or a border's path, whose next hop is IPv4.

**Test.** `Monitor.ReportsVpnRoutesWithTheirIpv6NextHop`, for VPNv4 and VPNv6, and
`tests/interop/test_bmp_and_an_ipv6_next_hop.py`. A VPNv4 route with such a next hop did not reach the sandbox's table
through BIRD, so only the first has it.

**Cost.** None.
