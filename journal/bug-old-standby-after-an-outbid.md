# Once a gate has outbid an EVPN route, a failover to an I/O node of 0.2.0 leaves the customer dark

Bug YE2. Open. Effect: outage.

**Found by** an independent test of the fixes to EVPN, YE2.

**How it showed.** The leaf went on sending to the lost gate.

**Cause.** 0.2.0 does not know the raised sequence number, and announces a lower one.

**Until it is fixed.** Upgrade all I/O nodes in one patch, and take none back once a gate has logged `evpn_mac_taken_back` or a MAC address has been used again.

**Test.** `tests/interop/test_old_standby_after_an_outbid.py`. No fix has been tried.
