# A host that goes back to a slow RPKI cache raises no alert

Bug VC2. Fixed. Effect: status.

**Found by** an independent test of [the fix for PT1](slow-cache-is-never-left.md), VC2.

**How it showed.** The first cache sent 64 kbit/s, and the second was down. 70 s after a host's start, the status had `no_rpki_data`, but the metric `rpki_problem` was 0.

**Cause.** The metric needed a failure of all caches, and since that fix a slow one is no failure.

**Fix.** It is 1 whenever a host has tried each cache and has no data. By reading, it is still 0 during the first load from a slow cache that is the last in the list, as it was before.

**Test.** `tests/interop/test_slow_cache_raises_no_alert.py`.

**Cost.** None known.
