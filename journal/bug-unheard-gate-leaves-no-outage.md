# If a gate is cut off while its owner stalls, and both come back, no outage is on record

Bug ZD7b. Open. Effect: status.

**Found by** the author of the fix of [ZD7](bug-common-stall-leaves-no-incident.md).

**How it showed.** In the simulator, no node heard the gate for 3 s, while the owner was paused. The gate had no lease and so forwarded nothing, but no such outage was recorded.

**Cause.** A gate measures the time for which it did not run. It does not measure the time for which it ran with neither a lease nor an owner, and the leader cannot tell that from a partition beyond which the two served.

**Tried.** Nothing. The gate knows when each lease ended, and could report that as it does a stall.

**Until it is fixed.** `perch incidents` lists the customer as down while the silence lasts. Afterwards, `perch events` has the silent nodes and any lost sessions.

**Test.** `tests/sim/incidents_test.cc`, `AGateThatRunsUnheardWhileItsOwnerStallsIsAnOutage`.
