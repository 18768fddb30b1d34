# A `perch confirm` with no number was called safe to repeat, and confirmed somebody else's trial

Bug Z45. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** The answer to `perch confirm` was lost. Another operator began a trial and left it to lapse. The
repeat that the error had advised confirmed it.

**Cause.** With no number it confirms whichever revision awaits that.

**Fix.** The error says to repeat it with the revision's number, and why.

**Test.** `tests/cli/test_answers.py`: `test_a_confirm_whose_outcome_is_unknown_is_safe_to_repeat_only_with_its_number`.

**Cost.** None.
