# A customer whose gate had lost both hosts and its standby waited for a fence that a third I/O node would not need

Bug P11. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In 3 of 5,500 seeds of `perch-sim --ordeal second_fault`, each with three faults. The gate lived, but heard neither host, and its
link to the standby was cut. The customer stayed down, and the status asked for a fence of the hosts.

**Cause.** A new term must rule out that the standby has taken over, and this gate cannot ask it. The leader looked for an I/O node that reaches both only if the owner was up.

**Fix.** The search also runs when the gate has lost the owner, and the hosts are then chosen as for any new gate.

**Test.** `tests/sim/better_witness_test.cc`: `BetterWitness.BecomesTheGateWhenBothHostsAreLostAndTheGateIsCutFromItsStandby`.

**Cost.** None known.
