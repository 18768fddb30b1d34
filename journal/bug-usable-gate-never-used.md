# With a gate fenced, a usable I/O node is never used

Bug O11. Open.

**How it showed.** The other I/O node was cut from the shadow only, and the customer was still down after five minutes.

**Cause.** A repair wants a gate that reaches both hosts, and never gives one of them up.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/unfit_standby_test.cc`: `UnfitStandby.ThatDoesNotReachTheShadowServesOnceTheGateIsFenced`.

**Until it is fixed.** Restart the host that the I/O node cannot reach.
