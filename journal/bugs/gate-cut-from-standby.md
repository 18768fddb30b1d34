# A cut between a gate and its standby was invisible, and a lost uplink was then an outage

Bug O7. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** Two I/O nodes could not reach each other, and the site was `healthy`. When the gate lost its uplink, every session fell
and stayed down.

**Cause.** Gate and standby exchanged no heartbeats, and hosts never left a gate that they heard.

**Fix.** The gate watches its standby, and so reports the cut. If it has lost a switch and does not hear the standby, it sends its
`StandbyCheck` to the hosts. The owner passes it on. A standby with better paths asks the hosts, which consent as their gate has asked them
to. That is an ordinary failover, and needs no controller.

**Test.** `tests/sim/unfit_standby_test.cc`: `ThatDoesNotReachTheGateIsNotCalledProtectionOrElseTakesOver`,
`ThatDoesNotReachTheGateTakesOverWithNoController`.

**Cost.** A heartbeat every 10 ms between two I/O nodes that share a customer. A host may send a `StandbyCheck` for a term of its own.
