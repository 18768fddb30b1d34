# In a recovery, a floating discard route beat a live BGP route

Bug XC6. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC6.

**How it showed.** A prefix had only its floating route at the crash, and was then announced. Its packets were dropped for 65 s, as a `blackhole` neighbour was not up. No release had this.

**Cause.** The gate took the floating route for one that an awaited router had sent.

**Fix.** A last route that floats defers nothing. That costs nothing.

**Test.** `tests/fib/overlay_test.cc` and `tests/interop/test_floating_discard_beats_a_live_route.py`.
