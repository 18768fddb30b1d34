# One absent neighbour makes a second crash drop live routes

Bug R10. Open.

**How it showed.** A neighbour had always been down. At a second takeover 100 s after a crash, a live route was dropped at once.

**Cause.** A recovery lasts 120 s for the absent peer, and the next inherits its date for all peers. The gate dates it alike.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/bgp/early_end_of_rib_test.cc`: `EarlyEndOfRib.IsNotSentAtASecondCrashBecauseSomeRouterHasAlwaysBeenAway`.

**Until it is fixed.** Give `shutdown` to neighbours that are known to be away.
