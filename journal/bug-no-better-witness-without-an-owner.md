# A customer whose gate has lost both hosts and its standby waits for a fence that a third I/O node would not need

Bug P11. Open.

**How it showed.** In 3 of 5,500 seeds of `perch-sim --ordeal second_fault`, each with three faults. The gate lived, but heard neither host, and its
link to the standby was cut. The customer stayed down, and the status asked for a fence of the hosts.

**Cause.** A new term must rule out that the standby has taken over, and this gate cannot ask it. The leader looks for an I/O node that reaches both only if the owner is up.

**Tried.** Nothing yet. The same search should run when no owner is up, and the hosts should then be chosen as for any new gate.

**Test.** Expected to fail: `tests/sim/better_witness_test.cc`: `BetterWitness.BecomesTheGateWhenBothHostsAreLostAndTheGateIsCutFromItsStandby`.

**Cost.** None known.

**Until it is fixed.** Switch off and fence the hosts that `perch status` names.
