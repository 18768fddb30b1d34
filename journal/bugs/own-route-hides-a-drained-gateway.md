# A customer's own route around 192.0.0.8 made it drop all that came by a drained Internet gateway

Bug RB1. Fixed. Effect: routing.

**Found by** an independent tester.

**How it showed.** A customer discarded 192.0.0.0/24, as lists of bogons do. Every packet from a gateway with no default route was dropped as `unknown_pe`.

**Cause.** Such a gateway stays known by announcing 192.0.0.8/32. That was filtered like any route of the Internet inside one of the VPN's, and only an accepted route makes a PE known.

**Fix.** That one prefix is never inside the VPN.

**Cost.** Packets for that address, which no host has (RFC 7600), follow the gateway's route. A sandbox that had filtered the route before an upgrade takes it when the gateway next announces it, as after a drain.

**Test.** `TableTest.KnowsAGatewayByItsPresenceRouteThoughARouteOfTheVpnLiesAroundThat` in `tests/routing/table_test.cc`.
