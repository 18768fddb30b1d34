# A customer that was deleted just after its gate or owner had failed told no peer

Bug B14. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, with the deletion within 20 ms of the crash, or 50 ms of a lost uplink. No Cease was sent, and the sessions
lasted until their hold time.

**Cause.** The standby dropped a deleted customer at once, and then neither took over nor pledged. [B13](deletion-inside-gate-move.md) was the same in a planned move.

**Fix.** The standby asks the hosts every 50 ms whether they still hold the customer. It stays until one that has served says no, or each has said no or been silent for 1.5 s; and for 10 s at most. A shadow that has no copy, and so goes at once, leaves in favour of the standby.

**Test.** `tests/sim/deletion_in_failover_test.cc`. `tests/ownership/host_fsm_test.cc`: `AShadowThatGoesFirstConsentsToTheStandby`.

**Cost.** A deleted customer's VNIs are free up to 50 ms later. There are two new signals.
