# At an overloaded gate, light customers lose packets and wait 0.75 s

Bug KN125. Open. Effect: overload.

**Found by** a reading of the project's own records, KN125.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) with borders lost 0.36% of their packets, against 0.1. Their delay at the 99th percentile was 754 ms, and 63 ms with direct peering, against 50.

**Cause.** The gates have 15% of a core. With cores of their own and borders (seed 4101), the light customers lost none of 2.3 million packets, and waited 328 ms at the 99th percentile.
A shorter run's queues were traced. The heavy customers were diverted in the first 0.1 s, and nobody else ever was. What they had queued delayed the others by up to 116 ms, for 0.2 s.
The wait then stayed under 15 ms until the patch began, and reached 176 ms in its waves, with only light customers in that queue. So the moves and their tables take more time than the gates have to spare.

**Played again** on 32 cores that ran nothing else, with borders and the same seed, once each. Both failed, by the delay alone: 78 ms at the 99th percentile with 0.2.1, and 111 ms with adb467ed.
One run each cannot tell whether that is a regression. The light customers' loss was 0.000%.

With 4061b469, whose gates apply one chunk of a table in a round while packets wait, seed 66103 had 172 ms, and no loss. So that did not help, and no other build was played on that machine.

**Since then** [a gate whose packets wait is given one planned term at a time](drain-of-a-gate-overloads-the-others.md). The scenario was played on four cores, with one controller, half the heavy tables, and 40 s.
With seeds 7 and 8 the light customers waited 106 and 147 ms at the 99th percentile before, and 31 and 29 ms after. The patch took 17 and 11 s before, and 12 and 17 s after.

Unchanged, on 32 cores with seed 91004, it passed once: they lost nothing and waited 37 ms, and the patch took 14 s.
It was closed on that run, and opened again once the test's own two cases had been played, once each, with 72fdc457 and 4% of the time stolen:

| | the light customers' delay at the 99th percentile | their loss | the patch took |
| --- | --- | --- | --- |
| borders, seed 98211 | 721 ms | 0.35% | 40 s |
| direct, seed 99318 | 238 ms | none | 29 s |

On another machine, with no time stolen, the first case passed: 29 ms, and 14 s for the patch. But so did 3a4c58bd, which has no pacing, with 43 ms and 8 s.
The gates lost 6 million of the heavy customers' packets there, and 15 million on the first. So a pass tells more of the machine than of the build, and on a fast one the test's mark is wrong.

[The fair rate](../dropping-as-it-is-read.md) does not help here, as the kernel diverts these heavy customers. On five busy cores, with seed 7102, the light ones lost nothing and waited 53 ms before it, 53 ms with it, and 51 ms with a faster pace for terms of hosts.
With seed 7104 the last failed by 213 ms and 8 failovers, while a node waited for a core for a third of the run. They again lost nothing.

**Until it is fixed.** Give I/O nodes cores of their own, and limit heavy customers' rates.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k overloaded-gates`. It needs the whole machine.
