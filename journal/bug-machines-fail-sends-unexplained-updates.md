# While machines fail, customers' routers get updates that no change explains

Bug KN123. Open. Effect: routing.

**Found by** a reading of the project's own records, KN123.

**How it showed.** [Its run](every-scenario.md#what-still-fails) with borders kept every promise, but sent 48 such updates.

**Cause.** Not traced. It fits one border that lags the other, which is LD7. One later run with borders passed, on ten cores (seed 4107). The seed that failed has not been played again.

**Until it is fixed.** Do not damp routes for one extra update.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k machines-fail`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
