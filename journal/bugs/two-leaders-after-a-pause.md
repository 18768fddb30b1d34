# A controller that was paused while an old disk outvoted its write led beside the others' leader

Bug YD1. Fixed. Effect: recovery.

**Found by** an independent test of the fix of [AP3](two-leaders-after-an-old-disk.md), YD1.

**How it showed.** 15 s after the pause there were two leaders, and each acknowledged a customer that the other never had.

**Cause.** A member's history was compared with the others' only when it started.

**Fix.** It is compared again after a pause of 5 s, and after any round in which it heard no majority. Until that comparison, its controller can still lead.

**Cost.** Three reads of one key after each such pause or partition.

**Test.** `tests/interop/test_two_leaders_after_a_pause.py`.
