# A customer that is deleted just after its gate or owner has failed tells no peer

Bug B14. Open.

**How it showed.** In the simulator, with the deletion within 20 ms of the crash, or 50 ms of a lost uplink. No Cease was sent, and the sessions
lasted until their hold time.

**Cause.** The standby drops a deleted customer at once, and then neither takes over nor pledges. [B13](bug-deletion-inside-gate-move.md) was the same in a planned move.

**Tried.** Keeping the deletion from the standby cured every case in a test. It would have to stay until the hosts have gone, and that has not been built.

**Test.** Expected to fail: `tests/sim/deletion_in_failover_test.cc`

**Cost.** None known.

**Until it is fixed.** The routes go by the peers' timers, within 120 s.
