# A withdrawn route can stay in use for 110 s while one border lags

Bug XD6d. Open. Effect: routing.

**Found by** an independent reading of the tests that had changed. They allowed 10 s before [XD6's fix](route-goes-back-after-a-long-lag.md).

**How it shows.** One border passes on a change of a route, and then its withdrawal. The other has passed on neither. The withdrawn copy forwards until that one catches up, or for 110 s.

**Cause.** Copies have no version, so the sandbox can tell neither that the slower border's is older, nor that the withdrawal is the last word (`routing/border_pair.cc`).

**Until it is fixed.** Give the borders' hosts cores of their own, so that neither lags.

**Test.** `AWithdrawnCopyIsOutOfUseWithinTenSeconds` in `tests/routing/border_pair_test.cc`.
