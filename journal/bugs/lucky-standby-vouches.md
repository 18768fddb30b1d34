# One lucky answer let a standby take over from a gate whose switch faltered for every node

Bug F31b. Fixed. Effect: routing.

**Found by** the project's own tests, once the probes of flood lists had shifted the simulator's random draws.

**How it showed.** A switch lost 80% of its replies to every node for 300 ms, twelve times. The test had passed by its seed: with 24 other seeds, the gate moved in 14.

**Cause.** The gate asks after 60 ms of silence, in which the standby has sent one or two probes. About one such fault in fifteen loses all of the gate's and none of those.

**Tried.** Waiting for the gate's next question would add 50 ms to every failover for a lost uplink. A burst at the usual 10 ms would add 30.

**Fix.** Before it answers, the standby sends four more probes, each on the reply to the last. None of the 24 seeds then moved the gate. Whether this also ends [L14](faltering-switch-moves-busy-gates.md) was not measured.

**Test.** `tests/sim/lossy_link_test.cc`: `ASwitchThatFaltersForEveryNodeMovesNoGate`, unchanged.

**Cost.** A failover for a silent path takes four round trips to the router longer.
