# A standby that cannot reach the controllers blocks its customers' moves and new shadows

Bug O2. Open.

**How it showed.** A host's drain ran for as long as the cut, with no reason given.

**Cause.** The gate waits for that standby to be ready for a term that it is never sent, and the leader names it again each time.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/leaderless_member_test.cc`: `LeaderlessMember.AStandbyDoesNotKeepTheCustomerFromANewShadow`,
`LeaderlessMember.AStandbyDoesNotHoldUpTheDrainOfAHost`; `tests/scenarios/test_known_bugs.py`: `standby-without-leader`.

**Until it is fixed.** Stop an I/O node that is `silent` but running.
