# A standby that cannot reach the controllers blocks its customers' moves and new shadows

Bug O2. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** A host's drain ran for as long as the cut, with no reason given.

**Cause.** The gate waits for that standby to be ready for a term that it is never sent, and the leader named it again each time.

**Fix.** No new term names a standby that other nodes hear, but no controller has for 3 s. If another I/O node will do, it is replaced at
once. If none will, it stays for as long as its term does, in which it can still take over. Such a node is some customers' gate too, and without
the next term a gate leaves only for its standby. So when one of those customers needs orders, or after 30 s if there is a third I/O node, the leader has its standby ask for a handover.

**Test.** `tests/sim/leaderless_member_test.cc`: `AStandbyDoesNotKeepTheCustomerFromANewShadow`, `AStandbyDoesNotHoldUpTheDrainOfAHost`,
`AGateIsLeftAloneUntilItHoldsUpTheDrainOfAHost`, `AGateDoesNotKeepTheCustomerFromANewShadow`, `AGateDoesNotKeepItFromTakingEffect`;
`tests/scenarios/test_steps.py`: `test_a_standby_that_reaches_no_controller_holds_up_no_drain`.

**Cost.** With no third I/O node, a customer that moves, gets a new shadow or leaves such a gate has no standby until the cut ends. `Assign` has a new field.
