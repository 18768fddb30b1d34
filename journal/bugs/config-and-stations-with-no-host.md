# With no host a removed route forwards and a new station is dark

Bug RV15. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV15.

**How it showed.** With no host, a removed route went on forwarding and a new station got nothing. A removed discard route still
discarded once the hosts were back; [that part is fixed](former-partner-in-a-recovery.md).

**Cause.** Only a sandbox changes a gate's table or resolves a neighbour.

**Fix.** Once all hosts of its term have been silent for 1.5 s, or refuse connections, the gate amends the table itself (`io/tables/orphaned_table.h`). It removes routes
by the rules that hold under a replacement. It asks for unresolved neighbours on the customer's circuits, and follows those that move.
To undo each amendment when a host returns was considered. A whole table is simpler, and is right whatever the gate did.

**Test.** In the simulator, `LeaveNoRoutesThatWereForbiddenWhileNoHostRan`, `ThatReturnPutBackWhatTheGateRemovedMeanwhile` and `LeaveItToTheGateToFindANewStation`;
and `tests/interop/test_config_and_stations_with_no_host.py`.

**Cost.** The gate adds no route, so a source that is changed while no host runs has none until one does. The packet that makes the gate ask is lost.
An owner that returns to an amended table forwards by itself until it has sent a whole one.
