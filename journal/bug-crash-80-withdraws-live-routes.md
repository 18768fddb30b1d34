# When 80 customers lose both hosts on a busy machine, live routes are withdrawn from the backbone

Bug KN120, KN10. Open. Effect: routing.

**Found by** a reading of the project's own records, KN120, KN10.

**How it showed.** [Its run](every-scenario.md#what-still-fails) with direct peering, beside two other labs, withdrew 106,851 routes. It was never played alone, or with borders. Nor has `crash-80` a whole run with borders.

**Cause.** Not traced. The last tables took 78 to 80 s, so End-of-RIB was probably forced before they were whole. See also [LD1](bug-budget-goes-to-idle-hosts.md).

**Until it is fixed.** Spread full tables over hosts and racks, and leave hosts CPU to spare.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k crash-80-no-copy`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
