# The lab gave up on a drain whose last copy took over 30 s

Bug G620. Fixed. Effect: tests.

**Found by** a run of `full-site` after [the fix for G619](slow-copy-of-a-border-never-ends.md).

**How it showed.** It said that the drain had "stopped making progress", while two hosts were each copying a border at over 10 MB/s.

**Cause.** It went by the site's total of bytes copied, which counts a copy only when it has ended.

**Fix.** It also counts how far each copy that leaves a drained node has come. One that begins again adds nothing until it is further than before. In an independent check a first version, which counted every copy of the site, convicted G619 in three runs of three.

**Test.** `TheLab.WaitsForADrainWhoseOnlyCopyIsSlow`.

**Cost.** It convicted G619 after 75 to 131 s, where the old rule took 35 s. A copy that crawls is convicted only once the leader has given it up and calls the drain blocked.
As before, the start of a new copy counts as progress, so copies that begin again every few seconds are convicted only by that way too.
