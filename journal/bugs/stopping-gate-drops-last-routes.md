# Stopping a gate in an orderly way during a recovery blackholes the last routes, though killing it does not

Bug RC6. Fixed. Effect: routing.

**Found by** an independent record of a whole site, RC6.

**How it showed.** A gate got SIGTERM while its customers recovered. Those that went to a third I/O node lost every packet.

**Cause.** The planner chooses the next gate without asking which node has the last routes, and lets any pass once the gate is
leaving.

Behind that, only the two I/O nodes of the time of the fault ever had those routes.

**Tried.** To prefer the standby as the next gate would mend this case, and not a second stop or failover. To slide the last routes under a table that the new node
already has would need a record of every withdrawal, or a route that is gone comes back (weakening 2 of `spec/last_routes.pml`). Neither was built.

**Fix.** A node that joins in a recovery copies the last routes from the gate, and holds the owner's stream back until it has them (`io/tables/last_routes_copier.h`).
A planned move waits for that as for any table, and no longer for the end of the recovery.

**Test.** `LastRoutes.*` in `tests/sim/lost_hosts_test.cc`, and `tests/interop/test_stopping_gate_drops_last_routes.py`.

**Cost.** Two new messages of the table stream, which go only to nodes that say that they know them. While the owner or either gate runs 9a66ff08, nothing is copied, and a drain waits as it did.
