# Two applies in quick succession can briefly send routes that each revision forbids

Bug VB1. Fixed. Effect: routing.

**Found by** an independent test of [the fix for RT6](half-applied-revision.md), VB1.

**How it showed.** Two routers' `site_of_origin` went from 7 to 8, and about 50 ms later to 7 or 9. Thousands of 300,000 routes were sent back to their own site, and withdrawn later. One apply leaked none.

**Cause.** `awaits_sweep` compared only the view that a peer holds and the newest. A path with the middle revision's tag passes both. And if the second apply undid the first, the two views were equal, so nothing waited at all.

**Fix.** Ahead of a revision's sweep, a change also waits if the present import rules would tag its path otherwise. A sweep between equal views that nobody has asked for counts as a revision's, and stays behind the walk.

**What it does not cover.** By reading: a revision that is undone while the peer is being refreshed, and more than eight unfinished sweeps.

[One rule](../take-away-first.md) has since replaced this fix, and covers those cases.

**Test.** `SendsNoRouteBackToItsSiteThroughTwoRevisions` in `tests/routing/table_test.cc`, and `tests/interop/test_two_revisions.py`.

**Cost.** Each change ahead of a revision's sweep goes through the import policy once more for each peer.
