# `perch incidents` says that no customer has felt a fault, while customers are down and wait for a fence

Bug OP5. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP5.

**How it showed.** A customer was down and waited for a fence, and `perch incidents` had nothing.

**Cause.** An outage needs `down_since`, which is set only if a member is known to be gone or cut off.

**Until it is fixed.** Go by `perch status`.

**Test.** `tests/interop/test_incidents_lack_waiting_customers.py`. No fix has been tried.
