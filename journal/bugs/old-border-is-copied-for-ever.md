# A busy border that runs on 0.2.1 is copied again and again if copies are slow

Bug SM3. Open. Effect: recovery.

**Found by** an independent test of a border's move in a site with two builds, with `copy_mb_per_s: 1` and 40,000 routes replaced each second.

**How it showed.** The owner was killed in mid-move, and the shadow, of release 0.2.1, took over and kept the sessions. The move's target and a new shadow, both of this build, then each copied its 6.7 MB in 13 s, and began again at once.
After nine minutes the border still had no shadow, and `perch move` still said "copying". The status did say that it lacked one. With this build on every host, the same fault was mended within the test's time.

**Cause.** Not traced. The likely one is [VD1](busy-border-gets-no-shadow.md) in the old owner, which sends nothing ahead and may not keep what leads on from so old a copy. Two hosts of 0.2.1 were not tried.

**Until it is fixed.** Leave `copy_mb_per_s` unset until the borders' hosts are upgraded. That was not tried either.

**Test.** `tests/interop/test_border_copy_under_faults.py`, with the last release as the shadow.
