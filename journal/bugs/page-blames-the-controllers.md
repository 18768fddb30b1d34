# The page says "no controller answers" while some do, and "Outcome unknown" of a dry run

Bug WB8. Fixed. Effect: status.

**Found by** an independent test of the web page, WB8.

**How it showed.** With a customer's token, the controller that served the page died, and two were left. A token with `€` in it gets the same words from a healthy site. Drain, on a site with no controller, said "Outcome unknown" though it had sent only a dry run.

**Cause.** In `web/fleet.js`, a customer's token learns of no other controller, any failure of `fetch` is taken for silence, and `post` takes every request for a change.

**Fix.** A page that knows one controller names it, and says to sign in at another. A token that cannot be sent is called malformed. A dry run with no answer says that nothing was done.

**Test.** `tests/web/test_page_after_faults.py` and `tests/web/test_page_misleads.py`.

**Cost.** None.
