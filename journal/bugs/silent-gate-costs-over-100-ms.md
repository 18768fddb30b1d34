# A gate that falls silent can cost its customers over 100 ms of packets

Bug KN126. Open. Effect: overload.

**Found by** a reading of the project's own records, KN126.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) with borders had a gap of 100.8 ms, on a shared machine. The late frames of the run with direct peering are [LD9](lab-convicts-the-allowed-late-batch.md).

**Cause.** The lease takes 77 ms of the 100. With cores of their own and borders, four fresh seeds had gaps of 85 to 89 ms, so a node that waits 11 ms for a core is enough.
One of them (5206) failed otherwise: seven customers lost a few packets each, in the 10 ms after the paused gate woke. They were exactly the seven with frames in its late batch, which presumably drew their switches back to it. No fix has been tried.

**Played again** on 32 cores that ran nothing else, with the seed that had failed, once each. Both passed: the gap was 85 ms with 0.2.1, and 87 ms with adb467ed.
The margin is as small as it was, so it stays open.

Seed 70110 failed far worse, with two fifths of the time stolen. That is [NT5](false-path-down-spends-the-standbys.md).

**Until it is fixed.** Give I/O nodes cores of their own.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k gate-silent`. It needs the whole machine. Its scenario passes on a quiet one, so the test no longer shows the bug there.
