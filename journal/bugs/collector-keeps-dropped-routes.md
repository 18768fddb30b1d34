# A BMP collector kept the routes of a subnet that was removed

Bug CN7. Fixed. Effect: status.

**Found by** an independent test of clients and connectors, CN7.

**How it showed.** A circuit lost one of its `addresses`, in which a router without route refresh had next hops. The sandbox
dropped those routes, and the collector kept them.

**Cause.** `Peer::renumber` did not tell the monitor. Only a router that sent its routes again had them withdrawn.

**Fix.** If the router is not asked, the monitor starts that peer afresh. Its walk skips paths that the table has yet to
drop.

**Test.** `Monitor.ForgetsTheRoutesOfASubnetThatHasLeftTheCircuit` and
`tests/interop/test_collector_keeps_dropped_routes.py`.

**Cost.** At any change of such a router's subnets, the collector is sent a Peer Down, a Peer Up and its routes again.
