# A malformed address freezes the page as "healthy, live"

Bug WB7. Fixed. Effect: status.

**Found by** an independent test of the web page, WB7.

**How it showed.** At `#/site/site-0/customer/100%` every redraw throws, and the last view stays without turning stale.

**Cause.** `currentView` in `web/app.js` does not catch the error of `decodeURIComponent`.

**Fix.** A stray percent sign stands for itself. If a drawing throws for any other reason, an error replaces the last view.

**Test.** `tests/web/test_page_misleads.py`.

**Cost.** None.
