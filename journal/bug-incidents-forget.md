# An incident in which a customer lost every session later reads "failed_over, 0 sessions lost"

Bug OP10, RC3. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP10, and an independent record of a whole site, RC3.

**How it showed.** An incident with three lost sessions had none once a router had restarted 18 times.

**Cause.** Incidents are worked out afresh from a customer's last 32 session events.

**Until it is fixed.** Save what `perch incidents` prints soon after a fault.

**Test.** `tests/interop/test_incidents_forget.py`. No fix has been tried.
