# A working gate handed over to a standby that reached no host, or no switch

Bug O6. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** All sessions stayed down beside a sound gate; with a leader, the customer was passed to and fro.

**Cause.** A standby looked neither at its hosts nor at its paths before it asked for the term.

**Fix.** It asks the gate for a handover only while it hears the host that serves. If it has lost a switch that the gate had not, it asks the
hosts only after 1.5 s, in which a gate that was merely late comes back, or once the gate's port refuses connections. If it reaches no
switch it does not ask.

**Test.** `tests/sim/unfit_standby_test.cc`: `ThatReachesNoHostIsNotHandedTheCustomerInAPartition`,
`ThatReachesNoHostIsNotHandedTheCustomerAgainAndAgain`, `ThatReachesNoSwitchDoesNotKeepTheCustomerAfterAFalseAlarm`.
`tests/ownership/standby_test.cc`: `ThatHasLostASwitchWaitsUnlessTheGateHadLostItToo`.

**Cost.** If the gate really has fallen silent, such a standby's other circuits wait 1.5 s, or for the leader, instead of 50 ms. The
customer is not called protected in that state. `StandbyCheck` has one more field.
