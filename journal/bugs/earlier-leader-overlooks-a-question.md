# Under a leader of 0.2.1, `history --customer` and `find` answered wrongly

Bug QO14. Fixed. Effect: status.

**Found by** an independent tester, at 2e35e728.

**How it showed.** The first listed every customer's revisions, and `find AS65001` said "no customer matches".

**Cause.** That release ignores the argument, and searches less. `perch` did not ask for the leader's release.

**Fix.** It asks. `history --customer` is refused, and `find` says what was searched.

**Test.** `tests/cli/test_answers.py`, `test_a_leader_that_overlooks_part_of_a_question_gives_no_wrong_answer`.

**Cost.** One more read for each.
