# `perch trace` says "forwarded" of a packet that is too big for the gate's path

Bug H5. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With an underlay that carried 1,450 bytes to the switch, real packets of 1,500 got "too big", and the trace passed them.

**Cause.** The forwarder asks the way out for the path's MTU. A trace has a way out of its own, which knew of no limit.

**Fix.** The host gives the trace the limits that the customer's gate has told it.

**Test.** `tests/sim/narrow_gate_test.cc`: `NarrowGate.IsSeenByATrace`.

**Cost.** None known.
