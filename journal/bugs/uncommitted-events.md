# A cut-off leader told of revisions and repairs that were never stored

Bug RC10. Fixed. Effect: status.

**Found by** an independent check of a whole site's record, RC10. [The audit](../audit-of-the-second-release.md) had seen such a repair in a
log.

**How it showed.** `perch events --follow` printed "revision 2: apply by admin". After the cut had healed, the history had only revision 1.

**Cause.** The leader decides in memory and commits afterwards. The events, incidents, moves and status were answered from memory at once,
and an event was logged as it was made.

**Considered.** Marking how far the events are committed. That covers one reader, and the status and incidents would each need a mark of
their own.

**Fix.** Those four answers wait for the writes that are under way, and a `static_assert` keeps a new route from doing otherwise. So do
`whoami`, a denial and a query's 404, while a client's change is uncommitted. `Cell::log` writes its line after the commit. The metric
`config_revision` is the committed one.

**Test.** `UncommittedDeletion` and `UncommittedChange` in `tests/controller/uncommitted_test.cc`;
`tests/interop/test_event_of_a_change_that_never_was.py`.

**Cost.** Those reads wait for a commit if the leader is writing, and at a cut-off leader end in 503. An event causes a transaction, unless
one is being gathered. A cut-off leader logs no events, not even of what it only observed.
