# A gate's crash loses the bytes that were counted since the last scrape

Bug KN5. Open. Effect: status.

**Found by** a reading of the project's own records, KN5.

**How it showed.** In the simulator, a gate carried 30 s of load, and lost power 10 s after that had ended. The circuit's counter fell below what it had been.

**Cause.** Circuits are [counted at the gate](counting-at-the-gate.md), and a crash starts the counters again, as [the manual](../docs/counters.md) says.

**Until it is fixed.** Scrape often, and watch `discontinuity_time`.

**Test.** `tests/sim/unbilled_bytes_test.cc`. No fix has been tried.
