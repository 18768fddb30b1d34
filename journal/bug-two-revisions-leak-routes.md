# Two applies in quick succession can briefly send routes that each revision forbids

Bug VB1. Open. Effect: routing.

**Found by** an independent test of [the fix for RT6](bug-half-applied-revision.md), VB1.

**How it showed.** Two routers' `site_of_origin` went from 7 to 8, and about 50 ms later to 7 or 9. Thousands of 300,000 routes were sent back to their own site, and withdrawn later. One apply leaked none.

**Cause.** By reading, `awaits_sweep` compares only the view that a peer holds and the newest. A path with the middle revision's tag passes both.

**Until it is fixed.** Let one change of `site_of_origin` reach the whole table before you apply the next.

**Test.** `tests/interop/test_two_revisions.py`. No fix has been tried.
