# A plain drain of a full site can lose packets, or delay a route for over a second

Bug KN121, KN59. Open. Effect: overload.

**Found by** a reading of the project's own records, KN121, KN59.

**How it showed.** At 9a66ff08, `full-site` with direct peering lost 2.9% of its packets with seed 32007. Of three later runs two passed, and one lost 0.4% while CPU time was stolen from its machine.
With borders and seed 614202 it lost none, but a route took 1.26 s, against 1, and the drain 14.8 s in place of 1.5.

**Cause.** Not traced.

**Until it is fixed.** Drain outside the peak, and give I/O nodes cores of their own.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'full-site and not plain'`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.

With borders it is worse than in 0.2.0, for a cause that is not traced. 9a66ff08 and a7799d1f were run alternately, three times each, on 32 cores.
The release failed `full-site` each time, but drained in 10 to 31 s. With a7799d1f two customers were still unmoved when the runs were cut off, after 79 to 86 s, and a route took up to 23 s.
In `drain-150` hosts used 29% more CPU, and the worst route delay rose from 0.42 to 0.45 s to 0.60 to 1.22 s, which failed one run.
