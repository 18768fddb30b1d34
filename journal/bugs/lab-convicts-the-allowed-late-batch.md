# The lab called a paused gate's one allowed batch a second owner

Bug LD9. Fixed. Effect: tests.

**Found by** an independent test under load, LD9.

**How it showed.** The lab reported a second owner 1 s after a paused gate woke, though its one batch had left within 3 ms.

**Cause.** The lab dated a visitor's frames when it reported them, 1 s late.

**Fix.** It dates the first and the last of them by when they came. Both must lie within 0.5 s of a waking, and the allowance is still 64 frames.
It keeps four such dates for each second of a run, where it kept four in all.

**Test.** `GateWatch.DatesAVisitorsFramesByWhenTheyCame` and `tests/interop/test_lab_convicts_the_allowed_late_batch.py`.

**Cost.** None.
