# An outage in which gate and owner both fell silent and both came back was recorded only as lost protection

Bug ZD7. Fixed. Effect: status.

**Found by** a review of the fix of ZD1.

**How it showed.** Gate and owner are paused for 3 s. Afterwards no outage is on record.

**Cause.** The leader cannot tell that from [a partition beyond which they served](partition-is-recorded-as-an-outage.md), and records only what is proven.

**Tried.** Recording every such silence called served customers down.

**Fix.** The gate measures its own stalls, less the time for which its deputy kept the kernel forwarding, and reports those of 0.4 s or more. A gate that wakes does not know whether its standby served meanwhile,
so the leader records the stall only once the standby or the owner has reported since, and the gate is still the gate.

**Test.** `tests/interop/test_common_stall_leaves_no_incident.py`; `tests/sim/incidents_test.cc`.
