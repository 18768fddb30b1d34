# A rollback that was stored already was called in effect at once

Bug A74. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** The nodes were cut off from the controllers, and `perch rollback 3 --wait` rightly failed. Run again, it printed "in effect" and exited 0, while the nodes still ran the bad config. So did the first such command after a trial had lapsed.

**Cause.** It waited only for the customers that this very request had changed, and a repeat changes none.

**Fix.** A rollback speaks of the whole config, so it waits for every customer and for earlier deletions, as a restore does.

**Test.** `tests/cli/test_answers.py`: `test_a_rollback_that_is_stored_already_still_waits_for_its_effect`.

**Cost.** The wait also fails for a customer that the rollback did not change, if its stored config is not in effect. The message names it, and the rollback is stored all the same.
