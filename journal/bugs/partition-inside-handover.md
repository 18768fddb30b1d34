# A partition inside a handover stops a customer whose old nodes and peers are together

Bug O14. Limit. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** All sessions were down for as long as the partition lasted. The window is one round trip between nodes for a gate's
move, and about two for an owner's: under 1 ms in a rack.

**Cause.** The gate has left the old term, and the new members have not heard so.

**Tried.** No protocol can close the window. Call the old gate and owner one side, and the node that is to take over, with the rest of the
site, the other. Say that a side *can serve* if it would, were the two parted for good at that instant. Before the move the first side can,
by promise 5. After it the first cannot, or its node could not be switched off, and the second can. They never both can, by promise 2.
What a side can do changes only by an event on that side, and no event is on both. So the first side loses the power before the second
gains it, and in between neither has it. This is the problem of the two generals. To let the gate go back to the old owner, as it could in an
owner's move, only shifts the window to the moment at which it gives up going back.

Nor may the old gate go on forwarding by its table: for all it knows, its word has arrived, and the new owner has withdrawn routes. All this holds for any design if the partition
cuts every path. One that leaves the core whole is [an open bug](no-signals-over-the-core.md).

What could be done is to shorten it. The gate used to leave on an answer of the next gate's that was up to 30 ms old. It now asks that gate last
of all, which holds the frames of a gate's move for one more round trip. Its word then travels two ways, directly and through the old owner. So the
loss of one link or one node in the window does no harm. It takes a partition that parts both of them from the rest.

**Test.** `tests/sim/split_handover_test.cc`: `OfAGateStopsNoForwarding` passes. Expected to fail:
`OfAnOwnerStopsNoForwarding`, which also bounds the harm: it ends with the partition, and no packet is doubled or misdelivered.

**What to do.** Mend the partition, or switch the old gate and owner off and fence them. Do not drain while the network is unstable.
