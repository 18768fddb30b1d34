# The loss of gate and standby together reset sessions with the default BFD

Bug PE3. Fixed. Effect: routing.

**Found by** an independent test of the promises, PE3.

**How it showed.** With four I/O nodes and BIRD, the customer was back after 0.96 s, and BFD at 3 x 300 ms had fallen.

**Cause.** The silence was found twice: by the leader, and then for 400 ms more by the next gate, which had not been listening for the old one.

**Fix.** The owner's `Ready` names the I/O nodes that it has lost, and a next gate that does not hear them either asks the hosts at once. They still judge for themselves whether to leave.
That left 527 to 614 ms in the simulator, where BFD is sure to bear 600. So a leader that has lost the standby too acts on the hosts' first report of the silence.

**Test.** `tests/sim/slow_failover_test.cc`: `GateAndStandbyLost`; `tests/interop/test_gate_and_standby_lost.py`.

**Cost.** A field in `Ready`. [Faster BFD still falls.](gate-and-standby-reset-fast-bfd.md)
