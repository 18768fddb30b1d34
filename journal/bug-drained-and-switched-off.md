# A node that was "safe to switch off" has a `blocked` drain once it is off, and the status advises `perch undrain`

Bug OP13. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP13.

**How it showed.** A drained host was switched off, and its drain turned `blocked`.

**Cause.** A drain does not remember that its node had reported itself empty.

**Until it is fixed.** Ignore that problem for a node that you have switched off.

**Test.** `tests/interop/test_drained_and_switched_off.py`. No fix has been tried.
