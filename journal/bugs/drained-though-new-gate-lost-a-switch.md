# An I/O node is called drained though its customers' new gate has lost a switch that it reaches

Bug P5. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator the only other I/O node lost the customers' switch 35 ms before a drain. The drain was `done` a second later.

**Cause.** Paths were looked at before a gate's move, and not after it.

**Fix.** The drain is blocked while a new gate has lost a switch that the drained node reaches. The old gate relays for a second, which is longer
than it takes to find that out. The customers then [go back to it](drained-gate-not-used.md).

**Test.** `tests/sim/stranded_standby_test.cc`: `NewGateWithoutASwitch.DoesSoThoughThePathFailsJustAfterTheHandover`. In
`KeepsTheOldOneFromBeingCalledDrained` the path fails before it, which the handover itself finds out.

**Cost.** None known.
