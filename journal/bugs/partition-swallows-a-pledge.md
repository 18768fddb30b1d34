# A partition that forms in steps can lose a promotion vote, and then neither side serves

Bug C4. Limit. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, the gate lost the owner and asked the standby for a pledge. Gate and shadow were parted from the rest just as it was given. The customer was down for as long as the partition lasted.

**Cause.** The standby is pledged, so its side must wait. The gate has no pledge, so its side must too.

**Tried.** [B16](one-way-cut-catches-a-pledge.md) has narrowed this. The gate must cease to hear the owner first, and the standby between 15 and 30 ms later. The standby must then cease to hear the gate after the request, but within 50 ms
of its own silence. The same goes for the owner's pledge, when the standby is lost first.

No protocol can close that window. Before the pledge the owner's side can go on alone, and after it the gate's. They never both can, and no event is on both sides, so in between neither can. That is the
argument for [a handover](partition-inside-handover.md), and like that it needs a partition of [every path](no-signals-over-the-core.md).

Only undoing rule 8 would end it, and the old bug was worse. Then any loss of a gate with its shadow, at any time, kept the customer down until somebody fenced them. With two racks the
loss of one can do that. This needs three cuts in a set order within a tenth of a second, and ends with the partition.

**Test.** Expected to fail: `tests/sim/two_members_lost_test.cc`: `APartitionThatSwallowsAPledgeStopsNoForwarding`. `APartitionThatSwallowsAPledgeHarmsOnlyUntilItHeals` bounds the harm.

**Cost.** None known.

**What to do.** Mend the partition, or switch the gate off and fence it.
