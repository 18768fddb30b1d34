# With gate and owner silent a customer has no owner, and with no host nobody withdraws its routes

Bug RC12. Open. Effect: outage.

**Found by** an independent record of a whole site, RC12.

**How it showed.** With gate and owner both silent, a customer lost its packets until one came back. With no host for 130 s, only the peers' own timers dropped its routes.

**Cause.** Silent members [cannot be told from ones that serve behind a partition](gate-and-host-lost.md). Only a sandbox speaks BGP, and the borders are sandboxes too.

**Tried.** Signals now [go by way of the leader](last-io-node-cut-from-owner.md), which helps only if the leader hears the member. A path over the core was not built. Silence on every path would still prove no death.

Two parts are settled. That such a customer has no owner [holds for every design](gate-and-host-lost.md). And a border that lives does withdraw its routes from the backbone in time:
`tests/sim/borders_test.cc`, `ACustomerWhoseGateAndOwnerStaySilentIsWithdrawnByTheDeadline`. What remains is a site with no host at all, where a gate would have to end the sessions, whose TCP state it lacks.

**Until it is fixed.** Set the power-status hook, or run the `perch fence` that `perch status` prints.

**Test.** Expected to fail: `TwoMembersLost.TheOthersTakeOverFromAGateAndAnOwnerThatAreSilent` in `tests/sim/two_members_lost_test.cc`.
