# A malformed address freezes the page as "healthy, live"

Bug WB7. Open. Effect: status.

**Found by** an independent test of the web page, WB7.

**How it showed.** At `#/site/site-0/customer/100%` every redraw throws, and the last view stays without turning stale.

**Cause.** `currentView` in `web/app.js` does not catch the error of `decodeURIComponent`.

**Until it is fixed.** If the page has stopped changing, correct its address and reload it.

**Test.** `tests/web/test_page_misleads.py`. No fix has been tried.
