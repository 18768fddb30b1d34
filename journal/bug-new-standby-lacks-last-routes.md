# A drain during a recovery leaves a standby without the last routes, and the customer is still called `protected`

Bug RV6. Open. Effect: outage.

**Found by** an independent test of recoveries, RV6.

**How it showed.** The standby was drained during a recovery, and then the gate was killed. All packets were lost until the router
was back.

**Cause.** Only a move of the gate asks `would_lose_last_routes`, and `protected` ignores the last routes.

**Until it is fixed.** Drain no I/O node while its customers are `recovering`.

**Test.** `tests/interop/test_new_standby_lacks_last_routes.py`. No fix has been tried.
