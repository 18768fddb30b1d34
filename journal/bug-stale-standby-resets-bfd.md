# A gate's crash resets sessions with BFD, if the standby has missed any change

Bug KN77. Open. Effect: routing.

**Found by** a reading of the project's own records, KN77.

**How it showed.** In the simulator, a standby was cut from the controllers, the customer's description was changed, and the gate lost power. Sessions with BFD at 3 x 300 ms were reset. Without the change none was.

**Cause.** A standby with older config [waits 1.5 s](bug-standby-with-old-config.md), whatever the change was.

**Until it is fixed.** Change no config while an I/O node is out of the controllers' reach, or give BFD over 2 s.

**Test.** `tests/sim/slow_failover_test.cc`. No fix has been tried.
