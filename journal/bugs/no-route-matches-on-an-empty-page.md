# The page says "No route matches" when the matches are on the next page

Bug WB4. Fixed. Effect: status.

**Found by** an independent test of the web page, WB4.

**How it showed.** A border with over 100,000 routes advertised a few of them to one customer. The first page of those said that none matches.

**Cause.** The API can give an empty page with `next`, and `routes` in `web/views/customer.js` does not follow it.

**Fix.** A feed follows `next` until it has a row, and meanwhile the table says that it is still looking. That holds for peers and history too. Circuits are read to their end, where the page had stopped at 500.

**Test.** `tests/web/test_page_of_no_routes.py`.

**Cost.** A search that finds nothing walks the whole table at each refresh.
