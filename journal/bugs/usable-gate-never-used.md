# With a gate fenced, a usable I/O node is never used

Bug O11. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** The other I/O node was cut from the shadow only, and the customer was still down after five minutes.

**Cause.** A repair wanted a gate that reaches both hosts, and never gave one of them up.

**Fix.** If the gate has failed and no other reaches both hosts, one that reaches the owner will do, or else one that reaches a shadow with a copy.
Until the old gate is proven gone, the status now asks for that fence.

**Test.** `tests/sim/unfit_standby_test.cc`: `ThatDoesNotReachTheShadowServesOnceTheGateIsFenced`, `StandbyJustCutFrom.AHostServesOnceTheGateIsFenced`.

**Cost.** None known.
