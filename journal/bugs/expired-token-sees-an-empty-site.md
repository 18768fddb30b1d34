# To an expired token, the page showed a site without customers

Bug QW3. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** "Customers: 0" and "No customer matches". The buttons to drain stayed.

**Cause.** Sites that did not answer were summed as zero, and the buttons went by the last answer about the token.

**Fix.** If no site answers, the count is unknown and the reason is shown. A token that is turned away has no buttons.

**Test.** `tests/web/test_page_misleads.py`, `test_a_token_that_has_ended_finds_no_empty_site_and_has_no_buttons`.

**Cost.** None.
