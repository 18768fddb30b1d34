# `perch diff` hides that BFD is turned on or off

Bug V11. Open.

**How it showed.** With `bfd: {}` added or removed beside another change, only the other change was printed.

**Cause.** An empty object and an absent one are compared key by key, and there is no key.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_true_answers.py`: `test_diff_and_history_show_that_bfd_is_turned_on_or_off`.

**Until it is fixed.** Write `bfd` with a key, such as `interval_ms`.
