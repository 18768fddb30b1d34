# The leader sent customers back to a gate that they had just failed over from

Bug Z26. Fixed. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** On real processes, an I/O node was kept from its core for 1.5 s. Its customers failed over, went back to it when it next ran, and failed over again, at the cost of more packets.
After a pause of 0.3 s, two to four of four went back. The documents say that nothing fails back.

**Cause.** The shadow consents first, and reports that at once. The leader took that for a failover that was stuck, and made a new term for the sake of a fresh standby. That term named the old gate, as the leader had yet to hear from the new one.

**Fix.** The leader plans no term but a repair for 400 ms after it hears of such a consent.

**Test.** `tests/sim/no_failback_test.cc`: `IsNotUndoneWhenTheGateWakes`.

**Cost.** If only the shadow has consented and the standby cannot take over, the customer is unprotected for 400 ms longer.
