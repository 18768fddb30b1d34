# A node that was "safe to switch off" has a `blocked` drain once it is off, and the status advises `perch undrain`

Bug OP13. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP13.

**How it showed.** A drained host was switched off, and its drain turned `blocked`.

**Cause.** A drain did not remember that its node had reported itself empty.

**Fix.** The drain's record names the process that was empty. The drain, and its dry run, stay `done` for as long as that process is in no term or move, under any leader. A drained host that is used again loses the mark.

**Test.** `DrainedNode.*` in `tests/controller/what_is_known_test.cc`, and `tests/interop/test_drained_and_switched_off.py`.

**Cost.** One more field in a drain's record, which the last release skips, and one more write for each drain.
