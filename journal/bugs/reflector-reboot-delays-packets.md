# A drain during a reflector's reboot delays packets by 0.4 s

Bug KN119. Open. Effect: overload.

**Found by** a reading of the project's own records, KN119.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) with borders had 393 ms at the 99th percentile, against 20, and the lab offered 96% of its load. Its 114 packets by withdrawn routes are put down to LD7, and the mark does not excuse them.

**Cause.** The gates were overloaded through the drain.

**Played again** on 32 cores that ran nothing else, with the same seed, once each. Both failed: the delay at the 99th percentile was 172 ms with 0.2.1, and 410 ms with adb467ed. One run each cannot tell whether that is a regression.
The lab offered its whole load, no packet left by a withdrawn route, and none was lost from 25 s on. The later run also [lost packets during the partition](packets-lost-after-a-reflector-is-cut-off.md).
During 0.2.1's run and the one before, the virtual cores waited 16 s in all for real ones; during adb467ed's, 3 s.

With 4061b469, whose gates apply one chunk of a table in a round while packets wait, seed 66104 had 172 ms. Its gates were overloaded several times, for up to 2.9 s. It also showed KN119b.

In [a later run](../nights-on-32-cores.md), seed 70103 had 295 ms, but all of it before the first step, while up to 59% of the time was stolen. The drain had none stolen and no overload, and 10 ms.

**Until it is fixed.** Do not drain while a reflector restarts.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k reflector-reboot`. It needs the whole machine.
