# `perch rollback` failed until a new era had its first change

Bug A34. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** After the sole-survivor step it said "there is no revision 999999999", even while every apply was refused until a trial was confirmed or rolled back.

**Cause.** It counted back from the site's revision, which a new era raises without any change.

**Fix.** It counts back from the last entry of the history.

**Test.** `tests/daemon/test_controller_recovery.py`: `test_a_rollback_finds_the_latest_revision_after_a_recovery`.

**Cost.** None.
