# A drain during a reflector's reboot delays packets by 0.4 s

Bug KN119. Open. Effect: overload.

**Found by** a reading of the project's own records, KN119.

**How it showed.** [Its run](every-scenario.md#what-still-fails) with borders had 393 ms at the 99th percentile, against 20, and the lab offered 96% of its load. Its 114 packets by withdrawn routes are put down to LD7, and the mark does not excuse them.

**Cause.** The gates were overloaded through the drain.

**Until it is fixed.** Do not drain while a reflector restarts.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k reflector-reboot`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
