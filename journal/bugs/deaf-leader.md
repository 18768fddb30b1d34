# A leader that reaches no node leads for ever

Bug S5. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** A change was not in effect five minutes later, and a customer whose hosts had restarted stayed down.

**Cause.** Orders and reports went only over the leader's own streams. The followers heard the nodes, and did nothing with that.

**Fix.** The followers [relay](one-cut-link-to-leader.md) the nodes' streams. The leader need not resign, which would
not have helped where each controller misses a different node.

**Test.** `tests/sim/deaf_leader_test.cc`: `AnAcknowledgedChangeTakesEffect`, `ACustomerWhoseHostsCrashOneAfterTheOtherIsServedAgain`,
`OneFollowerIsEnoughThoughItIsNotTheOneThatRelayedAtFirst`, `IsReachedDirectlyAgainOnceTheLinksAreMended`.

**Cost.** As for N12.
