# A light customer can lose half its packets for seconds at the gate of one that floods

Bug B21. Open. Effect: overload.

**Found by** the audit.

**How it showed.** `scripts/audit --tour overload sole_survivor_with_nodes_cut_off overload --seed 31021` at 8eed9a0c, which has [B18's fix](light-sender-is-diverted.md). The I/O nodes ran for a
tenth of the time. From 0.3 s after the second flood began, a customer of 400 packets a second at the flooder's gate lost 56% of them for 4.2 s, and for 65 ms as the flood ended.
No session was reset, and no node counted as starved. It showed in one of that run's two floods, and not in one at 063dc27b.

**Cause.** That run's record does not say. Such losses came again in 3 to 5 of 15 floods of 6 s, with the lab's load, on 5 cores of a busy machine, and the I/O nodes' queues were traced. The flooder was diverted each time, and no light customer was. There were two causes.

- A light customer's backlog lost its turns for being long, as after a hold. That is [B32](long-backlog-loses-its-turns.md). It fits that one customer alone lost, and that its shadow was moved twice meanwhile.
- The gate could not carry its light customers. In its tenth of the time it forwarded about 4,000 packets a second, and drains had given it up to 7,000. The wait in its data queue then reaches 0.75 s, and all lose alike.

**Tried.** B32 is fixed. The second cause remains: 5 of 15 floods still cost an audited customer packets. But so did 4 of 15 episodes with the gates as slow and no flood, for up to 3.3 s, and no order of reading can mend that.
What a flood adds is the datagrams that are queued before it is diverted, in the first 0.2 to 0.7 s. At a gate with next to no time to spare they raise the wait by up to 0.5 s, which stays. To drop them sooner
would gain little, since most of their cost is to read them. How much of the remaining loss is theirs was not shown, so the bug stays open.
A drain now [waits for capacity](planned-move-overloads-its-target.md), but by itself only above 50,000 packets a second, which does not help gates as slow as these.

With [the fair rate](../dropping-as-it-is-read.md), `flood-at-slow-gates` passed two fresh seeds and `noisy-neighbour` one, with no packet of another customer lost. That rate spares whoever sends under 1,600 packets a second, so it does not touch the second cause. The audit was not played.

**Test.** `tests/audit/test_audit.py`: `test_a_flood_at_slow_gates_costs_no_other_customer_a_packet`, expected to fail. It plays the same flood, and seldom shows the loss.

**Cost.** None known.

**Until it is fixed.** Give I/O nodes cores of their own, and room for a flood.
