# The lab calls a paused gate's one allowed batch a second owner

Bug LD9. Open. Effect: tests.

**Found by** an independent test under load, LD9.

**How it showed.** The lab reported a second owner 1 s after a paused gate woke, though its one batch had left within 3 ms. One
such batch had 72 frames, where 64 are allowed, and that run lost 327 packets.

**Cause.** The lab dates a visitor's frames when it reports them, 1 s late. The 72 frames and the loss are not traced.

**Until it is fixed.** Read the capture before you believe such a verdict.

**Test.** `tests/interop/test_lab_convicts_the_allowed_late_batch.py`. No fix has been tried.
