# A failover to a standby that has missed a change of circuits resets sessions with BFD, if no other I/O node could replace it

Bug KN77b. Open. Effect: routing.

**Found by** a developer, while fixing [KN77](stale-standby-resets-bfd.md).

**How it showed.** In the simulator, a standby was cut from the controllers, and a circuit was added. When the gate's process died, the new circuit's session was reset.
When the gate fell silent, so were the older ones. A missed change of switches, gateways, reflectors or packet limits counts as one of circuits.

**Cause.** Only the leader gives an I/O node config. Such a standby waits 1.5 s for a silent gate, and the leader moves the gate away only once it has not heard that node for 3 s.

**Fixed in part.** For a customer with BFD, the leader sends such a change to the standby first. The other members get it when that has reported it, or with the next term, or after 3 s, by when a silent standby is being replaced.
That costs such a change one more report, and up to 3 s beside a silent standby.

**What is left.** If no other I/O node can be the standby, the change takes effect after the 3 s. The customer is then not called protected. There is also the moment between those 3 s and the start of the next term.

**Tried.** A shorter wait kept the older sessions, but [turned a false alarm into an outage](short-stall-with-a-stale-standby.md). The hosts could pass the config on if the leader signed it; that was not built.

**Until it is fixed.** Have three I/O nodes, or make no such change while one is out of the controllers' reach.

**Test.** `tests/sim/stale_standby_test.cc`: `StaleStandbyUnderBfd` passes. Expected to fail: `StandbyThatLacksACircuit.KeepsTheSessionsThatItKnowsIfTheGateIsLost`.
