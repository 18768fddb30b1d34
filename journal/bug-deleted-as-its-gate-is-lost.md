# A customer that is deleted as its gate is lost is not billed for its last packets

Bug SX4b. Open. Effect: status.

**Found by** a reading of [the fix for deletions](bug-config-change-loses-billed-packets.md).

**How it shows.** The customer leaves the scrape at once, so what came since the last one is not billed. That needs the gate to be lost, or in the middle of a move, as the deletion arrives.

**Cause.** Only the last gate reports a deleted customer's counters, and the leader has forgotten the customer, so it relays no earlier gate's. The standby's copy is not shown instead: after an election it could follow the gate's higher figures, and all would be billed again.

**Until it is fixed.** Disable a customer's circuits, and let one scrape pass before you delete it.

**Test.** `BilledBytes.OfADeletedCustomerOutliveAGateThatIsLostAsItIsDeleted`.
