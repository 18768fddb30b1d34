# Three alerts cannot fire for their faults

Bug N17. Open.

**How it showed.** An I/O node that stopped on SIGTERM and never returned counted as drained. The outage of a customer whose gate and owner
lost power was counted as 0 s. A controller whose machine was lost fired nothing for 15 minutes.

**Cause.** Only a successor clears `leaving`; an outage needs a witness; and the rule for controllers needs the dead node's own series.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/controller/alert_figures_test.cc`:
`AlertFigures.ANodeThatStoppedOnSigtermAndNeverReturnsIsDownInService`,
`AlertFigures.TheOutageOfACustomerWhoseGateAndOwnerLostPowerIsCounted`; `tests/web/test_lost_controller_alert.py`:
`test_a_controller_whose_machine_is_lost_is_no_part_of_the_quorum`.

**Until it is fixed.** Alert on Prometheus's `up` for every node, with a short delay, and page on `PerchWaitingForFence`.
