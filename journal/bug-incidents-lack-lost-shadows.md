# Incidents leave out customers that lost their shadow

Bug WB5. Open. Effect: status.

**Found by** an independent test of the web page, WB5.

**How it showed.** The host of a customer's shadow was killed, and the shadow was replaced. No incident named the customer, where [the manual](../docs/seeing.md) promises `lost_protection`. `perch incidents` does the same.

**Cause.** Not traced. The page shows what `/v1/incidents` gives.

**Until it is fixed.** Read `perch events` to see whose shadow was replaced.

**Test.** `tests/web/test_page_after_faults.py`. No fix has been tried.
