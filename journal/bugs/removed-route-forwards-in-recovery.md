# A removed static route or import target went on forwarding while a sandbox recovered

Bug G381. Fixed. Effect: isolation.

**Found by** a check from outside, with BIRD and Linux hosts, soon after forwarding at the gate had become the default.

**How it showed.** All hosts were killed, and one of the customer's routers. One change then removed a static route and the import target, and added an ACL, and the hosts were started again.
The ACL held at once, and `perch show fib` lacked the routes. But every packet to them arrived until 108 s after the fault, also those into the VPN that the customer had left.
`perch apply --wait` had returned at 75 s.

**Cause.** A replacement overlays the gate's table. It publishes only what it has, and so never withdraws a route that its config no longer gives it.
The gate takes circuits, filters and rates from the config, but does not know where a route came from. The simulator showed the same for a changed import policy, and for a neighbour that is shut down.

**Fix.** An owner says which revision all its entries have been through, and a table under an overlay keeps the revision that it had. Each I/O node notes the last revision that removed or changed a source of routes
(`io/tables/route_sources.cc`): a circuit's address, a neighbour, a static route's next hop, an import target, or an import policy with its prefix lists. If that is the later of the two, it drops the overlaid table
before it reports the revision. The owner forwards until it has sent a whole one. Additions, filters, timers and export policies leave the last routes alone.

| option, argued and not built | |
| --- | --- |
| Call the revision in effect only after the sweep | True to the letter, but a VPN that the customer has left would stay open for 75 s. |
| Drop the last routes at any new revision, as a reserve does | A new ACL or neighbour would cost a recovering customer its traffic. |
| Sweep them | A large table takes many rounds, and forwards meanwhile. Dropping it is one fenced store. |
| Keep each route's source and attributes at the gate | Exact, but makes the gate a second routing table with its own policies. |

**A fault on the way.** The test of harmless changes failed for an *added* import target. Any change of targets made a gap in the log, and so a whole table without the last routes.
It now logs one key that has every route sent again (`kEveryRoute`).

**Test.** `LostHostsAndRouter` in `tests/sim/lost_hosts_test.cc`, and `tests/interop/test_last_routes.py`: `test_a_route_that_the_config_lost_during_an_outage_stops_forwarding`.

**Cost.** Such a change during a recovery also ends the last routes that it still allows, until their peers send them again. While no host runs, no revision comes into effect, and the old routes forward.
A removed static route that discards goes on discarding until the sweep. An I/O node keeps 8 bytes for each source.
