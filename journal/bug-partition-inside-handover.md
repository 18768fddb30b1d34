# A partition inside a handover stops a customer whose nodes and peers are together

Bug O14. Open.

**How it showed.** All sessions were down for as long as the partition lasted. The window is under 1 ms.

**Cause.** The gate leaves before the next term has started, and the old owner has no epoch to return to.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/split_handover_test.cc`: `SplitHandover.OfAGateStopsNoForwarding`,
`SplitHandover.OfAnOwnerStopsNoForwarding`.

**Until it is fixed.** Mend the partition; do not drain while the network is unstable.
