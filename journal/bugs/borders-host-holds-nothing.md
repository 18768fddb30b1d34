# The page says that a host which runs only a border "holds nothing"

Bug WB1. Fixed. Effect: status.

**Found by** an independent test of the web page, WB1.

**How it showed.** Border A was moved to an empty host, whose view still said "It holds nothing". That invites switching it off with no drain. A search does not find borders either.
Also seen: `perch nodes` shows zeros, the health panel lacks the borders, and the Drain dialog counts them as customers.

**Cause.** The node's view and the search list `/v1/customers`, which leaves borders out.

**Fix.** A node's view and the search list borders, and the health panel counts them. A node has `borders` in the API, on its tile and in `perch nodes`, and its `routes` include theirs. The Drain dialog names them.

**Test.** `tests/web/test_page_after_faults.py` and `tests/web/test_page_misleads.py`.

**Cost.** `perch nodes` has one more column, the last.
