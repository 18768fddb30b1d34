# `perch incidents` says that no customer has felt a fault, while customers are down and wait for a fence

Bug OP5. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP5.

**How it showed.** A customer was down and waited for a fence, and `perch incidents` had nothing.

**Cause.** An outage was noted only if a member was gone, or said that it was cut off. With both silent there is neither.

**Fix.** A customer is also listed as down while the leader hears neither its gate nor its owner, and no other node hears one of them. The outage is recorded, from its start, once one of them is gone or says that it was cut off.

**Test.** `OnRecord.ACustomerThatWaitsForAFenceIsDownAndThenWas`, and `tests/interop/test_incidents_lack_waiting_customers.py`.

**Cost.** Members that are cut off from every node that the leader hears cannot be told from dead ones, so their customer is listed as down [for that time](partition-is-recorded-as-an-outage.md) even if it still forwards.
