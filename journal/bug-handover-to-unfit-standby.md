# A working gate hands over to a standby that reaches no host, or no switch

Bug O6. Open.

**How it showed.** All sessions stayed down beside a sound gate; with a leader, the customer was passed to and fro.

**Cause.** A standby looks neither at its hosts nor at its paths before it asks for the term.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/unfit_standby_test.cc`: `UnfitStandby.ThatReachesNoHostIsNotHandedTheCustomerInAPartition`,
`UnfitStandby.ThatReachesNoHostIsNotHandedTheCustomerAgainAndAgain`,
`UnfitStandby.ThatReachesNoSwitchDoesNotKeepTheCustomerAfterAFalseAlarm`.

**Until it is fixed.** Stop an I/O node that has lost its hosts or its switches.
