# A replacement wrote the paths that it had so far over the gate's last routes

Bug RC1, RV1, RV4, RV17. Fixed. Effect: routing.

**Found by** independent tests of the whole site and of recoveries: RC1, RV1, RV4 and RV17.

**How it showed.** A customer lost both hosts, and its router was slow to open a session again. Meanwhile a floating discard route dropped that router's traffic (RC1), its offices' packets went to the Internet (RV4),
two customers sent one LAN's packets to each other in a loop (RV17), and a backup path that came and went left the LAN with no route (RV1).

**Cause.** The gate took each entry of an overlay for better than its own. But a last route was chosen among all paths, and a replacement chooses among those that it has so far.

**Fix.** The replacement tells the gate what it still awaits: the backbone, and each circuit with a router that has yet to send its table and is not found dead by ARP or neighbour discovery.
The gate defers a change that would take an awaited next hop from a last route, and an Internet route inside such a route (`fib/table_overlay.cc`). It writes them once the peer is no longer awaited.
Connected routes, and static ones that beat BGP, are written at once.

| option, argued and not built | |
| --- | --- |
| Publish no route until all peers have sent their tables | One absent router would freeze the customer's routes for 75 s. |
| Have the sandbox leave out floating, backbone and Internet routes | It does not know the last routes. So it would also hold back the failover from a route that it has itself withdrawn, and would still let one router's backup overwrite another's route. |
| Send the last table to the replacement | Exact, but a full table would have to cross the fabric before any change could. |

**Test.** `tests/fib/overlay_test.cc` and `tests/sandbox/last_routes_test.cc`. With real processes, in `tests/interop`: `test_floating_route_in_recovery.py`, `test_backup_erases_the_last_route.py`,
`test_internet_overwrites_last_routes.py` and `test_two_offices_loop_their_lan.py`.

**Cost.** A router that died with the hosts keeps its traffic until it is found dead, about 6 s after the replacement starts. One that answers ARP but neither forwards nor speaks BGP, or a dead multihop one, keeps it until 75 s after the fault.
A deferred route takes as much of the gate's memory as any other. The table stream has three new fields and no new format. The fix needs both ends upgraded; until then an overlay works as it did.
