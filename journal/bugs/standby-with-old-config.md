# A standby with old config took over, and the change was still shown as in effect

Bug S9, O1, N16a. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** A standby was cut off from the controllers, and a circuit was added. The gate stalled for 70 ms, or
died. The new circuit was dead for good, and `perch status` had the change in effect.

**Cause.** Nothing compared a next gate's own config with the owner's. The leader kept the highest revision that any
gate or owner had ever reported.

**Fix.** An I/O node with older config than the hosts waits 1.5 s before it takes over. In that time a stalled gate
comes back, or the leader names a better one. Failing both it takes over, as some circuits are better than none. No
planned move goes to it. What is in effect is now that of the running term's gate and owner, so status names the
customer.

**Test.** `tests/sim/stale_standby_test.cc`. `tests/sim/config_after_failover_test.cc`:
`AStandbyThatMissedAChangeIsNotSaidToRunIt`. `tests/sim/drain_answers_test.cc`:
`ARevisionIsNotInEffectAtAStandbyThatTookOverWithoutIt`. `tests/ownership/standby_test.cc`:
`WithOldConfigGivesABetterGateTimeToAppear`, `AsksForNoHandoverWhileItLacksTheOwnersConfig`.

**Cost.** A failover to a standby that has missed any change takes up to 1.5 s, which resets BFD. Once it has taken
over, the customer stays there until that node hears a leader again. `StandbyCheck` has one more field.
