# A new customer with a deleted one's MAC address is dark after a gate's loss, if the fabric sends I/O nodes none of each other's routes

Bug YE3. Open. Effect: outage.

**Found by** an independent test of the fixes to EVPN, YE3.

**How it showed.** The leaf sent to the lost gate for all of 28 s.

**Cause.** A gate outbids only the routes that it has heard.

**Until it is fixed.** On such a fabric, give a new customer a MAC address of its own.

**Test.** `tests/interop/test_reused_mac_without_reflection.py`. No fix has been tried.
