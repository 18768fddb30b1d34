# An incident in which a customer lost every session later reads "failed_over, 0 sessions lost"

Bug OP10, RC3. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP10, and an independent record of a whole site, RC3.

**How it showed.** An incident with three lost sessions had none once a router had restarted 18 times.

**Cause.** Incidents were worked out afresh from a customer's last 32 session events.

**Fix.** A loss of sessions is [recorded when it happens](../recorded-incidents.md), in the incident itself.

**Test.** `OnRecord.LostSessionsStayThroughFlapsAndElections`, `Incident.OutlivesItsEventsAndTheLastTenAreKept`, and `tests/interop/test_incidents_forget.py`.

**Cost.** That of [the design](../recorded-incidents.md#cost).
