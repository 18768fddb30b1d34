# Repeating `perch rollback`, as its error advised, undid it

Bug A31. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** The answer to `perch rollback` was lost, and `perch` called it safe to repeat. The repeat brought the bad config back, with no timer. So would a `perch rollback` that was typed just after the leader's own.

**Cause.** With no number, each run went to the revision before the latest, whatever that was.

**Fix.** With no number it refuses to undo a rollback, unless that awaits confirmation, and prints the command that does. Nor is a rollback [called safe to repeat](repeat-undoes-others.md).

**Test.** `tests/cli/test_revisions.py`: `test_a_repeated_rollback_does_not_undo_the_first`. Two tests in `tests/daemon` that made many revisions by undoing each other now give the numbers, and make the same revisions.

**Cost.** To undo a rollback takes its number.
