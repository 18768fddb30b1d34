# On starved hosts, a packet can leave by a route that was withdrawn half a minute before

Bug KN11. Open. Effect: overload.

**Found by** `slow-hosts-under-churn`, with borders and seed 66001, on the first build with [ticks](../hosts-run-by-ticks.md). Earlier builds [had shown it too](../admitted-failures.md).

**How it showed.** One packet of 23 million left by a route that had been withdrawn 29 s before, and that no peer had heard withdrawn. Routes were up to 48 s late in that run.
The same seed at 2cf28521 passed, with routes up to 47 s late. Nothing had been changed for it.

**Cause.** Not traced. The change may still have waited in a border's backlog, where the lab cannot see it.

The fresh seed 70111 passed in [a later run](../nights-on-32-cores.md), with 10% of the time stolen and routes up to 47 s late.

**Until it is fixed.** Give hosts cores of their own.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k slow-hosts`. It needs the whole machine, and seldom shows it.
