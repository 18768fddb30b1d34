# Brief cuts with no controller leave a customer with no owner

Bug O12. Open.

**How it showed.** In two ways: a standby that missed the gate's consent, and a term that starts under a host which was never sent it.

**Cause.** The standby asks the gate only after a host's consent; and a pending term bars the standby's though it cannot serve.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/healed_without_leader_test.cc`:
`HealedWithoutLeader.AStandbyThatMissedTheGatesConsentAsksForItAgain`, `HealedWithoutLeader.NoTermStartsUnderAHostThatLacksIt`.

**Until it is fixed.** Bring the controllers back.
