# One partition that cuts off a customer's gate and shadow resets its sessions with BFD

Bug KN65. Open. Effect: routing.

**Found by** a reading of the project's own records, KN65.

**How it showed.** In the simulator, gate and shadow were parted from all other nodes. Sessions with BFD at 3 x 300 ms were reset. With the gate alone parted, none was.

**Cause.** By [an earlier run](bug-new-term-waits-afresh-for-a-silent-shadow.md), the owner resumes only with the leader's repair, after about 1.3 s.

**Until it is fixed.** Spread nodes over three racks or more, or give BFD over 2 s.

**Test.** `tests/sim/slow_failover_test.cc`. No fix has been tried.
