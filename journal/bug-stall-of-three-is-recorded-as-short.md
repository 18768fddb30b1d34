# If gate, owner and shadow stall and only the owner returns, the outage on record is too short

Bug VF4. Open. Effect: status.

**Found by** an independent test of the controllers' fixes, VF4.

**How it showed.** All three were paused, and the owner woke 4 s later. Packets were lost for 4.5 to 5.1 s, and `perch incidents` recorded 0.36 to 0.79 s, in four runs of four.
0.2.0 does the same. If the shadow keeps running, the figure is right ([PT3](bug-outage-is-recorded-as-a-short-failover.md)).

**Cause.** Judged by the events, and not traced in the code: the standby does not take over, so no gate reports a figure. The leader repairs or moves the gate,
and dates the outage from the owner's waking. As in [ZD7](bug-common-stall-leaves-no-incident.md), it has no proof that the customer was down while they were silent.

**Tried.** No fix has been tried.

**Test.** `tests/interop/test_common_stall_leaves_no_incident.py`, the case `shadow_too`.

**Until it is fixed.** If `perch events` shows that a customer's gate, owner and shadow were silent together, its outage may have begun with that silence, whatever `perch incidents` says.
