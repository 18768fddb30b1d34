# An outage in which gate and owner both fall silent and both come back is recorded only as lost protection

Bug ZD7. Open. Effect: status.

**Found by** a review of the fix of ZD1.

**How it showed.** Gate and owner are paused for 3 s. Afterwards no outage is on record.

**Cause.** The leader cannot tell that from [a partition beyond which they served](bug-partition-is-recorded-as-an-outage.md), and records only what is proven.

**Tried.** Recording every such silence called served customers down. A fix needs the gate to report how long it was stalled or without its owner.

**Test.** `tests/interop/test_common_stall_leaves_no_incident.py`.

**Until it is fixed.** `perch incidents` lists the customer as down while the silence lasts. Afterwards, `perch events` has the silent nodes and any lost sessions.
