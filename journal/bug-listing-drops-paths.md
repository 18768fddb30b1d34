# `perch show routes` drops and repeats paths while the best path changes

Bug V10. Open.

**How it showed.** Of 40,000 listings of paths that never changed, 14 to 22 were missing and 10 to 17 were there twice.

**Cause.** The cursor is a place in an order by status, which changes between slices.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_listing_under_churn.py`: `test_a_steady_path_is_listed_once_while_another_flaps`.

**Until it is fixed.** Confirm a path that seems missing with `perch explain`.
