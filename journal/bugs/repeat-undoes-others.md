# A rollback was called safe to repeat, though the repeat deleted a customer that somebody had added meanwhile

Bug A39. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** The answer to a rollback was lost. Another operator created a customer. The first ran the command that [the fix of A31](repeated-rollback.md) printed, and that deleted the customer.

**Cause.** A rollback or a restore sets the whole site's config, so unlike an apply it is not the same change after somebody else's.

**Fix.** The error of either says to read `perch history` first, and why.

**Test.** `tests/cli/test_answers.py`: `test_a_rollback_whose_outcome_is_unknown_is_not_called_safe_to_repeat`.

**Cost.** None.
