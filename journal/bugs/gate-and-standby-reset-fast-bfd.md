# The loss of gate and standby together resets sessions whose BFD is faster than 3 x 300 ms

Bug PE3b. Open. Effect: routing.

**Found by** an independent test of the promises, as what [PE3](gate-and-standby-reset-bfd.md) leaves.

**How it showed.** In the simulator, with BFD at 3 x 100 ms.

**Cause.** Only the leader can name a third I/O node, and it takes a node for silent after 0.5 s. A slow commit in etcd adds to that, and can outlast the default BFD too.

**Tried.** Nothing was built. Hosts would have to report a silence, and the leader believe them, within 0.1 s.

**Until it is fixed.** Keep I/O nodes in different racks.

**Test.** Expected to fail: `GateAndStandbyLostUnderFastBfd` in `tests/sim/slow_failover_test.cc`.
