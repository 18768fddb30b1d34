# At an overloaded gate, a light customer whose backlog had once passed 64 kB lost most of its packets

Bug B32. Fixed. Effect: overload.

**Found by** the audit.

**How it showed.** In a trace of [B21](light-customer-loses-beside-a-flood.md). The backlog of a customer of 400 packets a second passed 64 kB and then grew, until it lost packets as `overload` and `hold_overflow`.
Customers of 700 packets a second at the same gate were served in every round.

**Cause.** While a gate is behind, a backlog of over 64 kB had a turn in only one round of 16. But a hold, a move or a stall leaves such a backlog too. With a sixteenth of its turns it could only grow, for as long as the gate was behind.

**Fix.** A long backlog has fewer turns only while it is also offered more than 32 frames a round. [Since then](../dropping-as-it-is-read.md) all backlogs have equal turns.

**Test.** `tests/io/window_test.cc`: `ALightCustomerWorksOffWhatAHoldHasLeftBesideAFlood`.

**Cost.** If so many customers flood that each has under 32 frames of a round, and the kernel cannot divert them, the gate now spends up to 50 µs of every round on their backlogs, and reads that much less. That was not measured.
