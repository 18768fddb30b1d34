# Brief cuts with no controller left a customer with no owner

Bug O12. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** In two ways: a standby that missed the gate's consent, and a term that started under a host which was never sent it.

**Cause.** The standby asked the gate only after a host's consent, and the owner did not repeat its own. The gate of a pending term barred a
failover that had begun, and then served a host that could not know what it meant.

**Fix.** A host that has consented says so each time that it asks for the standby. A later term's gate gives a failover that has begun
400 ms to finish. It starts under the shadow only if that has said that it holds the term, and otherwise under the owner.

**Test.** `tests/sim/healed_without_leader_test.cc`: `AStandbyThatMissedTheGatesConsentAsksForItAgain`, `NoTermStartsUnderAHostThatLacksIt`.

**Cost.** A repair that follows a failover which cannot finish comes up to 400 ms later.
