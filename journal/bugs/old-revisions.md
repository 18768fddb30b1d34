# Reading an old revision deposed the leader, and a rollback to it was impossible

Bug S7. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** After 40 changes of all of 2,500 customers, `perch history 3` took the site through three elections,
and `perch rollback 2` always ended in "outcome unknown".

**Cause.** Both decoded every later undo on the leader's thread.

**Fix.** A revision names what it touched, so only the first undo to touch each customer is decoded. A read does that on its connection's thread, and
only one of a token's at a time: 24 at once had taken the leader to 5 GB. A rollback does it under [the pulse](slow-load.md).

**Test.** `tests/daemon/test_large_state.py`, `test_reading_an_old_revision_deposes_no_leader`,
`test_many_reads_of_a_revision_stay_within_a_controllers_memory` and
`test_a_revision_that_can_be_undone_can_be_returned_to`; `tests/controller/history_test.cc`,
`ShowsWhatEachRevisionDidWhateverCameAfter`.

**Cost.** A token's reads of revisions and of the whole config wait for each other.
