# A leader that reaches no node leads for ever

Bug S5. Open.

**How it showed.** A change was not in effect five minutes later, and a customer whose hosts had restarted stayed down.

**Cause.** A leader resigns only when it is stopped. The followers hear the nodes, and do nothing with that.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/deaf_leader_test.cc`: `DeafLeader.AnAcknowledgedChangeTakesEffect`,
`DeafLeader.ACustomerWhoseHostsCrashOneAfterTheOtherIsServedAgain`.

**Until it is fixed.** If all nodes are `silent` but running, restart the leader.
