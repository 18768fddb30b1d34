# A plain drain of a full site can lose packets, or delay a route for over a second

Bug KN121, KN59. Open. Effect: overload.

**Found by** a reading of the project's own records, KN121, KN59.

**How it showed.** At 9a66ff08, `full-site` with direct peering lost 2.9% of its packets with seed 32007. Of three later runs two passed, and one lost 0.4% while CPU time was stolen from its machine.
With borders and seed 614202 it lost none, but a route took 1.26 s, against 1, and the drain 14.8 s in place of 1.5.

**Cause.** Not traced.

**Until it is fixed.** Drain outside the peak, and give I/O nodes cores of their own.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'full-site and not plain'`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
