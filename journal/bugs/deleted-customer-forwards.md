# A gate that had missed the hosts' last word forwarded a deleted customer's packets

Bug GT8. Fixed. Effect: isolation.

**Found by** an independent test of the gates, GT8.

**How it showed.** The I/O nodes were cut off from hosts and controllers, and a customer was deleted. The links to the hosts then came back, but not those to the controllers. 20 s later the gate forwarded all 1,000 packets, and the status no longer named the customer.

**Cause.** A host told the gate only once that it had let the customer go. Leases are renewed for a whole link, so the host went on renewing this one.

**Fix.** A host that lets a deleted customer go revokes its grant, which makes the gate ask for another. The host answers that with a `LeaveAck`, as it does whatever else mentions a term that it has left. No rule of ownership changes.

**Test.** `GrantingHost.EndsTheLeaseOfADeletedCustomerThoughItsFirstWordIsLost` in `tests/ownership/lease_test.cc`, and `tests/interop/test_deleted_customer_forwards.py`.

**Cost.** After a deletion the gate asks those two hosts again for the grants of their other customers, as after a failover.
