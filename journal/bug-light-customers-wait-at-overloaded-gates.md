# At an overloaded gate, light customers lose packets and wait 0.75 s

Bug KN125. Open. Effect: overload.

**Found by** a reading of the project's own records, KN125.

**How it showed.** [Its run](every-scenario.md#what-still-fails) with borders lost 0.36% of their packets, against 0.1. Their delay at the 99th percentile was 754 ms, and 63 ms with direct peering, against 50.

**Cause.** The gates have 15% of a core, of which the light customers alone take nearly all.

**Until it is fixed.** Give I/O nodes cores of their own, and limit heavy customers' rates.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k overloaded-gates`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
