# `perch show routes` dropped and repeated paths while the best path changed

Bug V10. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** Of 40,000 listings of paths that never changed, 14 to 22 were missing and 10 to 17 were there twice.

**Cause.** The cursor was a place in an order by status, which changes between slices. `perch explain` had the same.

**Fix.** The best path is listed first, and the others by peer and RD. The cursor names the first and the next.

**Test.** `tests/interop/test_listing_under_churn.py`: `test_a_steady_path_is_listed_once_while_another_flaps`.

**Cost.** Behind the best path, the paths of a prefix are sorted by status only within a slice of about twenty, and not at all in `perch explain`.
