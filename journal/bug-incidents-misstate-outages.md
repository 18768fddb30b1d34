# `perch incidents` calls ten seconds with no gate a failover, and dates a long outage by its end

Bug OP11. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP11.

**How it showed.** Ten seconds with no gate were shown as `failed_over`. An outage of 30 s was dated at its end.

**Cause.** A failover lowers any `was_down`, and `recovered` is taken for a symptom at its own time.

**Until it is fixed.** Go by `perch events`.

**Test.** `tests/interop/test_incidents_misstate_outages.py`. No fix has been tried.
