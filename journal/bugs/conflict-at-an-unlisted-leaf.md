# Behind EVPN, a circuit stays dark after a mended loop at a leaf that is not among its `switches`

Bug YE1. Fixed. Effect: outage.

**Found by** an independent test of the fixes to EVPN, YE1.

**How it showed.** The gate did not take its MAC address back within 75 s.

**Cause.** The gate took such a leaf for another gate, which it must not outbid.

**Fix.** A gate [outbids only with a new term](old-standby-after-an-outbid.md), which one that has been replaced never starts. So it need not tell leaves from gates.

**Test.** `tests/node/evpn_test.cc`: `AGateOutbidsAnyVtepButOnlyWithTheEpochOfATermThatItHasStarted`; `tests/interop/test_conflict_at_an_unlisted_leaf.py`.

**Cost.** None of its own.
