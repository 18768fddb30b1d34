# The search did not find a circuit's name, though its box offers that

Bug QW7. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** No customer matched.

**Cause.** Only a circuit's VNI, addresses and description were searched.

**Fix.** Its name is too.

**Test.** `tests/web/test_page_misleads.py`, `test_a_search_takes_a_site_in_capitals_and_a_circuits_name`.

**Cost.** A short text matches more customers.
