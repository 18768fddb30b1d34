# The page says that a host which runs only a border "holds nothing"

Bug WB1. Open. Effect: status.

**Found by** an independent test of the web page, WB1.

**How it showed.** Border A was moved to an empty host, whose view still said "It holds nothing". That invites switching it off with no drain. A search does not find borders either.
Also seen, with no test: `perch nodes` shows zeros, the health panel lacks the borders, and the Drain dialog counts them as customers.

**Cause.** The node's view and the search list `/v1/customers`, which leaves borders out.

**Until it is fixed.** Drain a host before you switch it off, even an empty one. `perch get borders` says where the borders run.

**Test.** `tests/web/test_page_after_faults.py` and `tests/web/test_page_misleads.py`. No fix has been tried.
