# A customer that crashes two hosts resets innocent ones

Bug M9. Open.

**How it showed.** A customer with one copy on each of those hosts lost both, and all its sessions.

**Cause.** The shadow replays the same input and crashes with the owner, before anything can be moved.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/cli/test_quarantine.py`: `test_the_two_hosts_that_it_kills_cost_no_other_customer_a_session`.

**Until it is fixed.** Nothing prevents it. The sessions restart gracefully.
