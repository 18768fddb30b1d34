# `perch diff` hid that BFD was turned on or off

Bug V11. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With `bfd: {}` added or removed beside another change, only the other change was printed.

**Cause.** An empty object and an absent one were compared key by key, and there is no key.

**Fix.** An empty object that comes or goes is a difference of its own.

**Test.** `tests/interop/test_true_answers.py`: `test_diff_and_history_show_that_bfd_is_turned_on_or_off`.

**Cost.** None known.
