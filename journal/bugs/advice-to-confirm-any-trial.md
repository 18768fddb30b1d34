# The status advised a `perch confirm` that could confirm somebody else's trial

Bug Z55. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** The trial that the status had named lapsed, and another began. The advice, run as printed, confirmed that one.

**Cause.** It had no number. Bug Z45 had mended the other places.

**Fix.** It names the revision.

**Test.** `tests/cli/test_revisions.py`, `test_a_change_is_undone_unless_it_is_confirmed`.

**Cost.** None.
