# With borders and a slow leader, a patch takes over twice as long, and loses packets

Bug KN127. Open. Effect: overload.

**Found by** a reading of the project's own records, KN127.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) had made 1,750 of 2,500 moves after 200 s, and may take 150. It was stopped. With direct peering it took under 80 s.

**Cause.** Not traced. It had another lab beside it when it lost packets. Alone on ten cores, with borders, two fresh seeds (4105 and 5204) passed: the patch took 44 and 42 s, and lost nothing.

**Played again** on 32 cores that ran nothing else, with the seed that had failed, once each. 0.2.1 and adb467ed both passed: the patch took 29 s, with 2,804 and 2,790 moves, and lost nothing.
No known fix explains the failure, so it stays open.

The fresh seed 70108 passed in [a later run](../nights-on-32-cores.md), with 4.7% of the time stolen.

**Until it is fixed.** Give controllers CPU to spare, and allow a patch more time.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k slow-leader`. It needs the whole machine. Its scenario passes on a quiet one, so the test no longer shows the bug there.
