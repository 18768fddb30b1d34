# A pool that a trial would bring back was given to another site

Bug A53. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** One site changed `core.sandbox_addresses` with `--confirm-within`, and `perch apply` gave its old
pool to another. The trial lapsed, and the next customers of the two sites got one address.

**Cause.** The fix of [A44](held-target-in-another-site.md) listed only what the trial had replaced of the
customers.

**Fix.** `GET /v1/identities` also has `held_numbering`, which `perch apply` and `perch restore` count as taken.

**Test.** `tests/cli/test_fleet.py`: `test_a_pool_that_a_trial_would_bring_back_goes_to_no_other_site`.

**Cost.** None.
