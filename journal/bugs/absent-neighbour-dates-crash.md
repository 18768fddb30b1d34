# One absent neighbour made a second crash drop live routes

Bug R10. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A neighbour had always been down. At a second takeover 100 s after a crash, a live route was dropped at once.

**Cause.** A recovery lasts 120 s for the absent peer, and the next inherited its date for all peers. The gate dates it alike.

**Fix.** A copy knows which peers have acknowledged End-of-RIB, and dates the second fault from when it last heard one of them. The
others keep the first date, and so do routes that have not been sent again since. The gate still gives the first date, from which the copy
learns how much time its own clock has missed. [A second crash that leaves no copy](absent-neighbour-and-no-copy.md) needed more.

**Test.** `tests/bgp/early_end_of_rib_test.cc`: `EarlyEndOfRib.IsNotSentAtASecondCrashBecauseSomeRouterHasAlwaysBeenAway`,
`IsSentAtASecondCrashThatIsFoundLate`, `IsSentToTheRouterThatWasAwayThroughBothCrashes`.

**Cost.** The layout of a copy changed.
