# If a gate is cut off while its owner stalls, and both come back, no outage is on record

Bug ZD7b. Fixed. Effect: status.

**Found by** the author of the fix of [ZD7](common-stall-leaves-no-incident.md).

**How it showed.** In the simulator, no node heard the gate for 3 s, while the owner was paused. The gate had no lease and so forwarded nothing, but no such outage was recorded.

**Cause.** A gate measures the time for which it did not run. It does not measure the time for which it ran with neither a lease nor an owner, and the leader cannot tell that from a partition beyond which the two served.

**Fix.** The gate measures that time for each customer, from when it has no lease and takes the owner for down, and reports it as it does a stall. The leader records it on the same terms: only if that node is still the gate.

**Test.** `tests/sim/incidents_test.cc`, `AGateThatRunsUnheardWhileItsOwnerStallsIsAnOutage`.
