# With an absent neighbour, a second crash that leaves no copy has the peers drop live routes until they are sent again

Bug T10. Open.

**How it showed.** In virtual time. A neighbour has always been down, and both hosts are lost 80 to 120 s after an earlier restart. The replacement
sends End-of-RIB at once, so the reflector withdraws routes that come back a moment later.

**Cause.** The first recovery lasts for the absent peer, so the gate gives the first fault's date. Which peers had been told was known only to the copies.

**Tried.** [Dating each peer by itself](bug-absent-neighbour-dates-crash.md) needs a copy. To end the first recovery sooner would let a peer that
returns late keep dead routes for 180 s. The gate or the leader would have to keep the list of peers that were not told; that was not built.

**Test.** Expected to fail: `tests/bgp/early_end_of_rib_test.cc`: `EarlyEndOfRib.IsNotSentAtASecondCrashThatLeavesNoCopy`.

**Until it is fixed.** Give `shutdown` to neighbours that are known to be away.
