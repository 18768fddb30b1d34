# A customer that is deleted as its gate is lost is not billed for its last packets

Bug SX4b. Fixed. Effect: status.

**Found by** a reading of [the fix for deletions](config-change-loses-billed-packets.md).

**How it showed.** The customer leaves the scrape at once, so what came since the last one is not billed. That needs the gate to be lost, or in the middle of a move, as the deletion arrives.

**Cause.** Only the last gate reports a deleted customer's counters, and the leader has forgotten the customer, so it relays no earlier gate's. The standby's copy is not shown instead: after an election it could follow the gate's higher figures, and all would be billed again.

**Fix.** Each of the customer's I/O nodes tells the leader what it has: the gate its counts, the standby its copy, and a former gate what no successor has taken over. The leader adds its own last reading, and shows the highest, with the counts of a half-moved gate on top.
It [stores that](patch-forgets-a-deleted-customers-counts.md) before it shows it, so no election can make it fall. The series also no longer leaves the scrape between the deletion and the gate's last word.

**Test.** `OfADeletedCustomerOutliveAGateThatIsLostAsItIsDeleted` and `DeletedInAMove` in `tests/sim/unbilled_bytes_test.cc`.
