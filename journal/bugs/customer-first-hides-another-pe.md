# A customer with the RD of another vendor's PE hid that PE's route from another tenant, if its own was the better

Bug YD2. Fixed. Effect: routing.

**Found by** an independent test of the fixes to the borders, YD2.

**How it showed.** The other tenant's branch had no route after 20 s, and the status had no problem.

**Cause.** A border sent a client only the best path of each RD and prefix. So the customer never saw the stranger's, and kept the RD.

**Fix.** A client whose route hides one that it does not import is sent that route, and then its withdrawal. It then [leaves the RD](../colliding-rds.md).

**Test.** `Sites.ACustomerWhoseRoutesHideAllOfAStrangersLeavesTheirRd` and `tests/interop/test_customer_first_hides_another_pe.py`.

**Cost.** Two UPDATEs for each hidden record of up to 64 prefixes, only to a client that shares an RD. [A customer of another site](other-sites-customer-hides-another-pe.md) is not told.
