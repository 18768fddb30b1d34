# A mistyped filter of events looked like a quiet site

Bug QW2. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** `BRANCH-3`, `HOST-1` or the kind `node down` gave "There are no such events."

**Cause.** The filters take whole names, and the page did not look whether anything has that name.

**Fix.** If nothing is found, it says that the customer or node is unknown, or lists the kinds of the latest events. The search takes a site's name in either case.

**Test.** `tests/web/test_page_misleads.py`, `test_a_filter_of_events_that_names_nothing_says_so`.

**Cost.** One more request while the list is empty.
