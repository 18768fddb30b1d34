# Once a gate has outbid an EVPN route, a failover to an I/O node of 0.2.0 leaves the customer dark

Bug YE2. Fixed. Effect: outage.

**Found by** an independent test of the fixes to EVPN, YE2.

**How it showed.** The leaf went on sending to the lost gate.

**Cause.** A gate outbid by adding an offset to its epoch. 0.2.0 knows no offset, and announced a lower sequence.

**Tried.** On paper: to outbid only once every I/O node is new. That leaves the way back closed.

**Fix.** There is no offset. The gate reports the sequence that it must reach, and the leader renews its term with an epoch that high. Every later gate has a higher one, whatever its release.

**Test.** `tests/node/evpn_test.cc`: `AGateOutbidsAnyVtepButOnlyWithTheEpochOfATermThatItHasStarted`; `tests/interop/test_old_standby_after_an_outbid.py`.

**Cost.** To outbid takes a leader of this release, and one change of term. A route whose sequence is over 5,000,000 is not outbid, so that the fabric cannot use up an era's epochs.
