# A customer whose circuits were all disabled was shown as serving

Bug QW4. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** A green "serving" and "Sessions 2 / 2", which were those to the borders. It was not among those in trouble.

**Cause.** The state tells only of its sandbox.

**Fix.** The API marks it `is_disabled` and lists it as troubled. The page and `perch get customers` show it as disabled.

**Test.** `tests/controller/listings_test.cc`, `CountsACustomerWhoseCircuitsAreAllDisabledAsTroubled`; `tests/web/test_page_misleads.py`, `test_disabled_circuits_keep_their_rows_and_their_customer_is_not_called_serving`.

**Cost.** None. The API's `state` is as it was.
