# Three alerts could not fire for their faults

Bug N17. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** An I/O node that stopped on SIGTERM and never returned counted as drained. The outage of a customer whose gate and owner
lost power was counted as 0 s. A controller whose machine was lost fired nothing for 15 minutes.

**Cause.** Only a successor cleared `leaving`; an outage needed a witness; and the rule for controllers needed the dead node's own series.

**Fix.** `leaving` ends 10 s after the node has gone. A customer that waits for a fence counts as out since it was last
known to be healthy. The rule also fires for a target that is down and gave `perch_etcd_voting` within the last day;
after that `PerchNotScraped` is left.

**Test.** `tests/controller/alert_figures_test.cc`:
`AlertFigures.ANodeThatStoppedOnSigtermAndNeverReturnsIsDownInService`,
`AlertFigures.TheOutageOfACustomerWhoseGateAndOwnerLostPowerIsCounted`; `tests/web/test_lost_controller_alert.py`:
`test_a_controller_whose_machine_is_lost_is_no_part_of_the_quorum`.

**Cost.** None known.
