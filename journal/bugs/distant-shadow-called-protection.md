# A shadow that answers just in time is called protection, though a change of gate would wait for it too long

Bug P2. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** The simulator delayed a shadow's journal by 546 ms, and the customer stayed `protected`. Its gate then lost a switch, and
BFD fell during the failover.

**Cause.** The owner waits 700 ms for a quiet shadow before it goes on alone, and a handover waits for the same segments.

**Fix.** A shadow that took over 250 ms to acknowledge a segment does not count. The owner then sends it empty batches, one at a
time, until it has been prompt for 250 ms.

**Test.** `tests/sim/lagging_shadow_test.cc`: `DistantShadow.IsNoProtectionUntilItIsNearAgain`.

**Cost.** After a stall of its shadow, a customer is called protected again 250 ms later.
