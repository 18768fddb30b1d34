# A patch overloads the gates that remain, and light customers lose packets too

Bug KN124, KN61. Open. Effect: overload.

**Found by** a reading of the project's own records, KN124, KN61.

**How it showed.** [Its run](every-scenario.md#what-still-fails) reset no session, and lost 13% of its packets: 5.6% of the light customers'.

**Cause.** Four gates cannot carry the load of six. [A shortage blocks no drain](planning-for-the-failure.md), and is not judged at all without `capacity_pps`.

**Until it is fixed.** Set `capacity_pps`, heed what `perch drain --dry-run` says is short, and patch outside the peak.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k busy-gates-patched`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
