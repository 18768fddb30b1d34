# A host that left a slow RPKI cache never reached the next, and `perch patch` stopped waiting for its data

Bug PT1. Fixed. Effect: routing.

**Found by** an independent test of [the fix for PE2](slow-cache-is-not-reported.md), PT1.

**How it showed.** The first cache needed over 30 s, and the second was sound. Each host blamed the second, and a patch ended with four hosts that had no data. A valid
route was then filtered as `unverified`.

**Cause.** The client ended one session and began the next in the same call. Its socket is closed only between two calls, so the new session read on in the first
cache's stream. And a round of the caches counted as failed although one of them had only been slow.

**Fix.** The next session begins in the next call. A round in which a cache was left for being slow reports no failure, so the host is still loading when it goes back to that one.

**Test.** `RpkiClient.ClosesASlowCachesConnectionAndGoesBackToItIfTheNextIsDead` and `tests/interop/test_slow_cache_is_never_left.py`.

**Cost.** While a host loads from the slow cache, the status says so, and does not name the others that have failed.
