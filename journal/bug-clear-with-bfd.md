# One `perch clear` resets a session with BFD twice, and blames the second reset on the path

Bug OP2. Open. Effect: routing.

**Found by** an independent test of the operator's tools, OP2.

**How it showed.** 0.7 s after a cleared session was back, Perch ended it again for BFD, 19 times in 19.

**Cause.** A BFD timeout that began before the session came up is held against it.

**Until it is fixed.** Expect a second reset, and clear no session with BFD during a patch.

**Test.** `tests/interop/test_clear_with_bfd.py`. No fix has been tried.
