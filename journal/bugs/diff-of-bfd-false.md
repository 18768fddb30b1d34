# A diff got HTTP 500 when `bfd` became `false` over a template

Bug ST5. Fixed. Effect: status.

**Found by** an independent test of stored config, ST5.

**How it showed.** `perch diff`, `perch history N` and `perch rollback --check` failed. `apply?diff=true` answered 500 and stored the
change.

**Cause.** The diff went by the type of the earlier value alone, and asked a truth value for its keys.

**Fix.** If only one side is an object or a list, it is shown as the one going and the other coming.

**Test.** `Diff.ShowsBfdBeingSwitchedOffOverATemplate` in `tests/controller/stored_changes_test.cc`;
`tests/interop/test_diff_of_bfd_false.py`.

**Cost.** None.
