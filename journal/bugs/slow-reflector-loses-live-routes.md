# When a large customer was lost for good, a reflector on a slow link lost the other customers' routes too

Bug EX3. Fixed. Effect: routing.

**Found by** [an independent check of the allowances](../allowances-against-the-promises.md). It was the cost of [the fix for BD6](slow-reflector-keeps-dead-routes.md).

**How it showed.** A customer with 120,000 routes lost both hosts and its router. After 109 s a reflector behind 256 kbit/s dropped a bystander's one route, until it was sent again.

**Cause.** The border reset a peer that could not read the withdrawals in time. But it did so only at 110 s, and then had to tell it to keep nothing.

**Fix.** While withdrawals are due, the border measures over 5 s what the peer takes. If they would be late at that rate, and the live routes would not, it resets the session at once, with the F bits set.
End-of-RIB then takes only the dead routes. A prefix counts as 16 bytes either way. If the live routes prove longer, End-of-RIB is forced at 110 s, and the peer still keeps those that it has been sent.

A link that can carry neither in time loses live routes, in any design: BGP removes a route only by naming it, or by naming all the others.

**Test.** `tests/border/budget_test.cc`: `AReflectorThatIsTooSlowForTheWithdrawalsKeepsTheLiveRoutes` and `OneThatIsJustFastEnoughIsNotReset`. On real processes, `tests/interop/test_slow_reflector_loses_live_routes.py`.

**Cost.** A peer that is slow for only 5 s may be reset needlessly. It loses no route by that.
