# A first table, or a refresh, could have another revision's tags

Bug SX5, SX6. Fixed. Effect: routing.

**Found by** an independent stress test, SX5 and SX6. They were what the fixes of [RT6](half-applied-revision.md) and [VB1](two-revisions-leak-routes.md) did not cover.

**How it showed.** One apply renumbered a `site_of_origin` and enabled that office's second router, which was sent over 100,000 of its own routes (SX5).
So it was, up to 85,359, if it had asked for a refresh and the number went from 7 to 8 and back (SX6).

**Cause.** A sweep waited for the walk only if its two views made it look like a revision's. A first table and a refresh did not.

**Fix.** The table says whether a config is being worked through, and [every sweep and feed heeds that](../take-away-first.md).

**Test.** `RenumberedOffice` in `tests/bgp/take_away_first_test.cc`, `tests/interop/test_first_table_during_a_revision.py` and `tests/interop/test_two_revisions.py`.
