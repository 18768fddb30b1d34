# A gateway whose import policy removes all communities announced 192.0.0.8/32 upstream

Bug YC4. Fixed. Effect: routing.

**Found by** an independent test of the fixes to Internet access, YC4.

**How it showed.** The upstream router had that route once a customer had withdrawn its public prefix. No release had this.

**Cause.** Only NO_EXPORT kept in the route that came with the fix of BD13.

**Fix.** No policy takes NO_EXPORT off that route.

**Cost.** None.

**Test.** `tests/interop/test_dummy_route_reaches_the_upstream.py`.
