# A new `vpn.import_policy` cuts off a PE that has no route at that moment

Bug SX3b. Fixed. Effect: outage.

**Found by** a reading of [the fix for SX3](removed-partner-still-sends.md).

**How it showed.** In virtual time, a PE's routes are withdrawn, and the importer then gets a policy that would accept them. The PE is unknown at once, and not after 120 s. It is known again with its next route.

**Cause.** A PE in its grace keeps only the targets and the tenant of its last route, by which no other policy can judge it. Not to know is taken for no.

**Considered.** Keeping that route whole. Its size is the sender's choice, for each of any number of next hops, so it needs a bound.

**Fix.** The PE keeps its last route whole, and each later config judges that. The bound is the customer's `limits.memory_mb`, toward which it counts. It is never more than the one UPDATE that the PE has sent.
A withdrawal no longer runs the policy.

**Test.** `KeepsItsGraceThroughAPolicyThatWouldAcceptItsRoutes` and `LosesItsGraceToAPolicyThatWouldRejectItsLastRoute` in `tests/bgp/take_away_first_test.cc`.
