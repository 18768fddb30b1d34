# While machines failed, customers' routers got updates that no change explained

Bug KN123. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN123.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) with borders kept every promise, but sent 48 such updates.

**Cause.** Not traced. It fits one border that lags the other, which is [LD7](route-goes-back-in-time.md).

**Fix.** LD7's. The seed that had failed was played on 32 cores that ran nothing else, once with 0.2.1 and once with adb467ed. Both passed: no such update, no reset, and gaps of at most 80 and 79 ms.
During 0.2.1's run and the next, the virtual cores waited 16 s in all for real ones; during adb467ed's, 3 s. Seed 4107 has passed too, on ten cores.
The run that failed was short of CPU and these were not, so it is LD7's own tests that show a lagging border to be harmless.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k machines-fail`. It needs the whole machine.
