# The page says "No route matches" when the matches are on the next page

Bug WB4. Open. Effect: status.

**Found by** an independent test of the web page, WB4.

**How it showed.** A border with over 100,000 routes advertised a few of them to one customer. The first page of those said that none matches.

**Cause.** The API can give an empty page with `next`, and `routes` in `web/views/customer.js` does not follow it.

**Until it is fixed.** Follow "Next page" while there is one, or use `perch show routes`.

**Test.** `tests/web/test_page_of_no_routes.py`. No fix has been tried.
