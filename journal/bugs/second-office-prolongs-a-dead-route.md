# A router keeps a dead route for 142 s, if its own sandbox is replaced just before the withdrawal

Bug RV8. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV8.

**How it showed.** One office died. 67 s later another's sandbox was replaced, and its router kept the dead route until 142 s.

**Cause.** `Recovery::stale_deadline` runs from the sandbox's own fault, whatever the age of the routes that its routers hold.

**Fix.** A border tells a restarted client the age of the stale routes that it withdrew while that client was away. The client then sends its routers End-of-RIB within 110 s of their death.

**Test.** `tests/border/second_losses_test.cc`: `ARouterDropsADeadRouteThoughItsSandboxIsReplacedJustBeforeTheWithdrawal`. On real processes, `tests/interop/test_second_office_prolongs_a_dead_route.py`.

**Cost.** After these two faults a slow router has less than 75 s before the others lose its routes. A router knows only one End-of-RIB, and the replacement cannot name what its predecessor sent, so the 120 s come first.
