# A new customer with a deleted one's MAC address is dark after a gate's loss, if the fabric sends I/O nodes none of each other's routes

Bug YE3. Fixed. Effect: outage.

**Found by** an independent test of the fixes to EVPN, YE3.

**How it showed.** The leaf sent to the lost gate for all of 28 s.

**Cause.** A gate outbid only the routes that it had heard.

**Fix.** The record of a deleted customer keeps its MAC address and its last epoch. The leader gives the address's next holder [a term above that](old-standby-after-an-outbid.md).

**Test.** `tests/sim/mac_moves_test.cc`: `ACustomerWithADeletedOnesMacGetsAHigherEpochFromAnyLeader`; `tests/interop/test_reused_mac_without_reflection.py`.

**Cost.** Two new fields in that record, and one more term for such a customer.
