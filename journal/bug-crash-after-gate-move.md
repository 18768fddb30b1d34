# An owner's crash just after a gate's move resets every session

Bug O15. Open.

**How it showed.** It needs the owner's LeaveAck to overtake the old gate's.

**Cause.** The owner's answer carries the last batch written and not the last let out, so a shadow that has all that peers saw is taken to
be behind.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/crash_after_gate_change_test.cc`:
`CrashAfterGateMove.ResetsNoSessionIfTheOwnersLeaveAckOvertookTheGates`.

**Until it is fixed.** Nothing prevents it. The sessions restart gracefully.
