# A failover to a standby that has missed a new circuit resets that circuit's sessions with BFD

Bug KN77b. Open. Effect: routing.

**Found by** a developer, while fixing [KN77](bug-stale-standby-resets-bfd.md).

**How it showed.** In the simulator, a standby was cut from the controllers, a circuit was added, and the gate stalled. The older sessions went on. The new circuit's was down for 3 s.

**Cause.** Only the leader gives an I/O node config, and it moves the gate away only once it has not heard that node for 3 s.

**Tried.** Nothing was built. The hosts could pass the config on if the leader signed it.

**Until it is fixed.** Add no circuit while an I/O node is out of the controllers' reach.

**Test.** Expected to fail: `StaleStandbyUnderBfd` in `tests/sim/stale_standby_test.cc`.
