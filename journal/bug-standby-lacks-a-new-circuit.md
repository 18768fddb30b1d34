# A failover to a standby that has missed a change of circuits resets sessions with BFD

Bug KN77b. Open. Effect: routing.

**Found by** a developer, while fixing [KN77](bug-stale-standby-resets-bfd.md).

**How it showed.** In the simulator, a standby was cut from the controllers, and a circuit was added. When the gate's process died, the new circuit's session was reset.
When the gate fell silent, so were the older ones. A missed change of switches, gateways, reflectors or packet limits counts as one of circuits.

**Cause.** Only the leader gives an I/O node config. Such a standby waits 1.5 s for a silent gate, and the leader moves the gate away only once it has not heard that node for 3 s.

**Tried.** A shorter wait kept the older sessions, but [turned a false alarm into an outage](bug-short-stall-with-a-stale-standby.md). The hosts could pass the config on if the leader signed it; that was not built.

**Until it is fixed.** Make no such change while an I/O node is out of the controllers' reach.

**Test.** Expected to fail: `StaleStandbyUnderBfd` in `tests/sim/stale_standby_test.cc`.
