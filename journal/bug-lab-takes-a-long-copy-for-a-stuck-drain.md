# The lab gave up on a drain whose last copy took over 30 s

Bug G620. Fixed. Effect: tests.

**Found by** a run of `full-site` after [the fix for G619](bug-slow-copy-of-a-border-never-ends.md).

**How it showed.** It said that the drain had "stopped making progress", while two hosts were each copying a border at over 10 MB/s.

**Cause.** It went by the site's total of bytes copied, which counts a copy only when it has ended.

**Fix.** It also counts how far each copy under way has come. One that begins again is no progress until it is further than before, so G619 is still convicted.

**Test.** `TheLab.WaitsForADrainWhoseOnlyCopyIsSlow`.

**Cost.** None.
