# A gate's move reorders or loses packets if the old gate is over a second behind

Bug ME3. Open. Effect: routing.

**Found by** a reading of [OV1's fix](lagging-old-gate-reorders-packets.md). It may be part of [LX5](drain-of-a-gate-overloads-the-others.md).

**How it showed.** In the simulator, the old gate left its socket unread from just before a move. After 990 ms, all of the 12 packets in it were relayed in order. After 1,005 ms they were reordered, and after 1,020 ms or more they were dropped as `not_our_customer`.

**Cause.** The new gate waits for the old one for a second at most, and the old one relays for about as long. Both go by the clock, and not by how far the old gate has read.
A real gate also drops what has lain in its socket for 0.75 s, so there the lag is that of its socket and its backlog together.

**Considered, not tried.** Both could go on until the old gate has answered. But all the customer's packets would then wait for over a second, and for good if a switch never learns the new gate and the old one never catches up.

Two more ways to reorder packets are [known](lagging-old-gate-reorders-packets.md), and no test shows them: between two circuits while a gate moves, and for an overloaded gate's heaviest senders in standard VXLAN.
Full sites have also reordered a few packets with no move or overload. [A small site did](../promises-of-the-third-release.md#what-was-traced) as a gate stalled.

**Until it is fixed.** Drain I/O nodes outside the peak.

**Test.** `tests/sim/stalled_move_test.cc`: `OldGateOverASecondBehind`.
