# One `perch apply` of two files handed a pool to another site on trial

Bug Z44. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** One command with `--confirm-within` moved a site off its pool and gave that to another. Only the second
was confirmed, and the next customers of the two sites got one address.

**Cause.** The fix of [A53](pool-on-trial-goes-to-another-site.md) counted only the trials that were open already.

**Fix.** The check also counts as taken what the trials that this very command begins would bring back.

**Test.** `tests/cli/test_fleet.py`: `test_a_pool_that_a_trial_would_bring_back_goes_to_no_other_site`.

**Cost.** None.
