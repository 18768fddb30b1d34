# Two minutes after a crash, `perch incidents` shows a second incident and an outage of 120 s that never happened

Bug RC2. Fixed. Effect: status.

**Found by** an independent record of a whole site, RC2.

**How it showed.** 120 s after a crash that lost no packet, a new incident showed an outage of 120 s.

**Cause.** The outage was taken from the `recovered` event, which waits for every peer, and was dated by its end.

**Fix.** An outage is [recorded when it happens](../recorded-incidents.md). It runs from the last evidence that the customer was served, recovering or not, until it is served again. `recovered` and the metrics still count to the full recovery, as the alert on the 120 s needs that.

**Test.** `OnRecord.AnOutageEndsWhenAReplacementServesThoughARouterStaysAway`, and `tests/interop/test_incidents.py`.

**Cost.** That of [the design](../recorded-incidents.md#cost).
