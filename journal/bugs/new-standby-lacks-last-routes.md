# A drain during a recovery leaves a standby without the last routes, and the customer is still called `protected`

Bug RV6. Fixed. Effect: outage.

**Found by** an independent test of recoveries, RV6.

**How it showed.** The standby was drained during a recovery, and then the gate was killed. All packets were lost until the router
was back.

**Cause.** Only a move of the gate asks `would_lose_last_routes`, and `protected` ignores the last routes.

**Fix.** A new standby [copies the last routes from the gate](stopping-gate-drops-last-routes.md). Until it reports that it has them, the customer is not `protected`.

**Test.** `LastRoutes.PassToANewStandby` and `LastRoutes.MustReachTheStandbyBeforeTheCustomerIsProtected` in the simulator, and `tests/interop/test_new_standby_lacks_last_routes.py`.

**Cost.** If the standby reports its sweep before the gate does, the customer is shown as unprotected in between.
