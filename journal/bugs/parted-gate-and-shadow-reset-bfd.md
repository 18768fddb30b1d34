# One partition that cuts off a customer's gate and shadow resets its sessions with BFD

Bug KN65. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN65.

**How it showed.** In the simulator, gate and shadow were parted from all other nodes. Sessions with BFD at 3 x 300 ms were reset. With the gate alone parted, none was.

**Cause.** By [an earlier run](new-term-waits-afresh-for-a-silent-shadow.md), the owner resumes only with the leader's repair, after about 1.3 s.

**Tried.** On paper: to let owner and standby go on with no leader. Gate and shadow may have the leader on their side, and then there would be two owners.

**Fix.** To the gate this is the loss of owner and standby, so it [has the routers wait 3 s](owner-standby-and-leader.md), which serves whichever side gets the next term.
If gate and shadow have crashed, nothing forwards, and BFD still says so.

**Test.** `tests/sim/slow_failover_test.cc`: `FromAGateThatIsPartedTogetherWithTheShadowResetsNothing`.

**Cost.** None of its own.
