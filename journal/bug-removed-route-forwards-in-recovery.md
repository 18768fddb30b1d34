# A removed static route or import target goes on forwarding while a sandbox recovers

Bug G381. Open. Effect: isolation.

**Found by** a check from outside, with BIRD and Linux hosts, soon after forwarding at the gate had become the default.

**How it showed.** All hosts were killed, and one of the customer's routers. One change then removed a static route and the import target, and added an ACL, and the hosts were started again.
The ACL held at once, and `perch show fib` lacked the routes. But every packet to them arrived until 108 s after the fault, also those into the VPN that the customer had left.
`perch apply --wait` had returned at 75 s. The sweep has since been moved to End-of-RIB, which should end it at 75 s.

**Cause.** By reading: a replacement overlays the gate's table (`TableStream::open`, `Table::begin_overlay`). It publishes only what it has, and so never withdraws a route that its config no longer gives it.
The gate takes circuits, filters and rates from the config, but does not know where a route came from. The same should go for a changed import policy, and for a neighbour that is removed or shut down; those were not tried.

**Tried.** Nothing yet. A replacement could replace the table if the config's sources of routes differ from those under which the table was made. That would lose live routes until they are learned again.

**Test.** Expected to fail: `tests/interop/test_last_routes.py`: `test_a_route_that_the_config_lost_during_an_outage_stops_forwarding`.

**Until it is fixed.** To stop traffic while a customer is `down` or `recovering`, deny it by an ACL too.
