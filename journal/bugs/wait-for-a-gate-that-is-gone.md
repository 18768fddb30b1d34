# After a gate and an owner had restarted, the customer waited another 825 ms for nothing

Bug L6. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** `mostly-ipv6` with seed 552901 killed both for 3 s, and had a gap of 4,233 ms where 4,000 are allowed.

**Cause.** With the owner gone nobody could say when its frames expire, so the next gate waited the whole time of rule 4. But the gate
that could have let them out was proven gone too. [The first 3 s](gate-and-host-lost.md) cannot be avoided.

**Fix.** A gate that is gone leaves only the wait that it owed to its own predecessor. That ends 825 ms after its term began, and the
surviving host says how long ago that was.

**Test.** `tests/sim/two_members_lost_test.cc`: `TheShadowForwardsAsSoonAsGateAndOwnerHaveRestarted`. `tests/ownership/pledges_test.cc`:
`WaitsOnlyForWhatAGateThatIsGoneMayHaveOwed`. Weakening 13 of the model still fails.

**Cost.** `LeaveAck` has one more field.
