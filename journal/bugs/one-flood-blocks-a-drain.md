# One customer's flood blocks its gate's drain, though the other gate is empty

Bug ZE3. Fixed. Effect: drain.

**Found by** an independent test of [KN61's fix](planned-move-overloads-its-target.md), which caused it.

**How it showed.** Two gates had `capacity_pps: 50000`, and one customer sent 60,000 packets a second. The drain and `perch patch` gave up.

**Cause.** A customer that fits nowhere waited for room.

**Fix.** One that is by itself too much for both nodes moves, and does not count against those that follow it.

**Test.** `tests/controller/capacity_test.cc`: `BusyGates.OneCustomerThatNoGateCouldCarryHoldsUpNoDrain`.

**Cost.** Such a flood overloads its next gate as it did the last.
