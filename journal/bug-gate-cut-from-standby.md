# A cut between a gate and its standby is invisible, and a lost uplink is then an outage

Bug O7. Open.

**How it showed.** Two I/O nodes could not reach each other, and the site was `healthy`. When the gate lost its uplink, every session fell
and stayed down.

**Cause.** Gate and standby exchange no heartbeats, and hosts never leave a gate that they hear.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/unfit_standby_test.cc`: `UnfitStandby.ThatDoesNotReachTheGateIsNotCalledProtectionOrElseTakesOver`.

**Until it is fixed.** Check by other means that all I/O nodes reach each other's fabric port. Stop a gate that has lost its uplink and
keeps its customers.
