# `perch incidents` calls ten seconds with no gate a failover, and dates a long outage by its end

Bug OP11. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP11.

**How it showed.** Ten seconds with no gate were shown as `failed_over`. An outage of 30 s was dated at its end.

**Cause.** Any failover in an incident turned its customer's outages into `failed_over`. An outage that had ended was known only by its `recovered` event, and was dated by that.

**Fix.** An outage is [recorded when it happens](../recorded-incidents.md), and stays in the incident in which it began. It counts as a failover only if that ended it, within 2 s. A drained node that is switched off is nobody's cause.

**Test.** `Incident.*` in `tests/controller/incidents_test.cc`, and `tests/interop/test_incidents_misstate_outages.py`.

**Cost.** That of [the design](../recorded-incidents.md#cost).
