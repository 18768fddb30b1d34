# An owner's crash just after a gate's move reset every session

Bug O15. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** It needed the owner's LeaveAck to overtake the old gate's.

**Cause.** The owner's answer stands in for the gate's, but carried the last batch written and not the last let out. So a shadow that had all
that the peers saw was taken to be behind.

**Fix.** The old gate tells the owner its mark when it leaves, and the owner passes that on.

**Test.** `tests/sim/crash_after_gate_change_test.cc`: `CrashAfterGateMove.ResetsNoSessionIfTheOwnersLeaveAckOvertookTheGates`.

**Cost.** `LeaveRequest` and `LeaveAck` each have one more field.
