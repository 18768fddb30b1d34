# After the hosts restarted, an office without BGP was cut off from its VPN until the other office's router was back

Bug PD1. Fixed. Effect: routing.

**Found by** an independent test under load, PD1.

**How it showed.** The office lost its packets both ways for 14.7 s, and was shown as `serving`. With a session that announced nothing it lost none.

**Cause.** A recovery ended once every peer had been sent End-of-RIB. Borders that have restarted are sent it at once, and this customer had no other peer. So the gate swept its last routes before the borders had sent any.

**Fix.** A recovery also waits for the backbone's table, for 75 s from the fault at most.

**Test.** `RecoveryWithoutRouters.RelearnsUntilTheBordersHaveSentTheirTables`, and `tests/interop/test_office_without_bgp_keeps_last_routes.py`.

**Cost.** Such a customer is `recovering` for as long as the borders are.
