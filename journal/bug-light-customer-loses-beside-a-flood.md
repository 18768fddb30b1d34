# A light customer can lose half its packets for seconds at the gate of one that floods

Bug B21. Open.

**How it showed.** `scripts/audit --tour overload sole_survivor_with_nodes_cut_off overload --seed 31021` at 8eed9a0c, which has [B18's fix](bug-light-sender-is-diverted.md). The I/O nodes ran for a
tenth of the time. From 0.3 s after the second flood began, a customer of 400 packets a second at the flooder's gate lost 56% of them for 4.2 s, and for 65 ms as the flood ended.
No session was reset, and no node counted as starved. It showed in one of that run's two floods, and not in one at 063dc27b.

**Cause.** Not traced. Its shadow was moved twice meanwhile.

**Tried.** Nothing yet.

**Test.** `tests/audit/test_audit.py`: `test_a_flood_at_slow_gates_costs_no_other_customer_a_packet`, expected to fail. It plays the same flood, and seldom shows the loss.

**Cost.** None known.

**Until it is fixed.** Give I/O nodes cores of their own, and room for a flood.
