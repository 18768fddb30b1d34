# If gate, owner and shadow stalled and only the owner returned, the outage on record was too short

Bug VF4. Fixed. Effect: status.

**Found by** an independent test of the controllers' fixes, VF4.

**How it showed.** All three were paused, and the owner woke 4 s later. Packets were lost for 4.5 to 5.1 s, and `perch incidents` recorded 0.36 to 0.79 s, in four runs of four.
0.2.0 does the same. If the shadow keeps running, the figure is right ([PT3](outage-is-recorded-as-a-short-failover.md)).

**Cause.** A node does not count its own stall as another's silence. So the owner's first reports after it woke missed nobody, and the leader took them for proof that the customer was served until then.

**Fix.** The gate never returns here, so it cannot [measure](common-stall-leaves-no-incident.md) anything. But once the owner does miss it, the owner says when it really last heard it. The outage begins then,
or at the gate's last report if that is later.

**Test.** `tests/interop/test_common_stall_leaves_no_incident.py`, the case `shadow_too`; `tests/sim/incidents_test.cc`.
