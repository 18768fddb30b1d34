# Incidents leave out customers that lost their shadow

Bug WB5. Fixed. Effect: status.

**Found by** an independent test of the web page, WB5.

**How it showed.** The host of a customer's shadow was killed, and the shadow was replaced. No incident named the customer, where [the manual](../../docs/seeing.md) promises `lost_protection`. `perch incidents` does the same.

**Cause.** `lost_protection` was taken from `repaired` events, but a shadow or a standby is replaced by a planned term, which makes none.

**Fix.** The loss is [recorded when it happens](../recorded-incidents.md), whether or not a replacement is found.

**Test.** `Incident.NamesEveryCustomerThatLostItsShadowOrItsStandby`, and `tests/web/test_page_after_faults.py`.

**Cost.** That of [the design](../recorded-incidents.md#cost).
