# Behind EVPN, a circuit stays dark after a mended loop at a leaf that is not among its `switches`

Bug YE1. Open. Effect: outage.

**Found by** an independent test of the fixes to EVPN, YE1.

**How it showed.** The gate did not take its MAC address back within 75 s.

**Cause.** `EvpnRoutes::contest` takes such a leaf for another gate.

**Until it is fixed.** Move the customer's gate.

**Test.** `tests/interop/test_conflict_at_an_unlisted_leaf.py`. No fix has been tried.
