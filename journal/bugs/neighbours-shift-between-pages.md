# Pages of `perch show neighbours` missed and repeated hosts that were there all along

Bug V20. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** An entry expired, or was learned, between two pages.

**Cause.** The cursor was a count of rows. So were those of circuits, peers and `explain`, which a change of config would shift.

**Fix.** Each names the circuit and the address at which to go on.

**Test.** `tests/sandbox/sandbox_test.cc`: `ShowsEachNeighbourOnceThoughOthersAreLearnedBetweenPages`.

**Cost.** The text of those cursors has changed.
