# `perch find` missed the descriptions of policies, prefix lists and ACLs

Bug QO10. Fixed. Effect: status.

**Found by** an independent tester, at 2e35e728.

**How it showed.** No customer matched a part of any of the three.

**Cause.** The search did not look at them.

**Fix.** It does.

**Test.** `tests/controller/listings_test.cc`, `FindsACustomerByAnyDescriptionOrByACircuitsName`.

**Cost.** A search reads more of each customer.
