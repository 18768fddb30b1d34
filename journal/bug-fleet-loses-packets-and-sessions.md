# The whole fleet loses packets and sessions on 1,000 small machines, and does not start on one

Bug KN130, KN117, KN118, KN58. Open. Effect: overload.

**Found by** a reading of the project's own records, KN130, KN117, KN118, KN58.

**How it showed.** [The fleet's entry](the-fleet.md) has the runs. `fleet-on-one-machine` did not reach time 0 in two. It stands in for these, which need many machines:

- `fleet-small-machines` lost 0.077% of its packets, and for 3.1 s around a move, against 50 ms. It reset 4 sessions, and sent 1,128 unexplained updates.
- `site-small-machines` lost [0.0005 to 0.86%](small-machines-with-tables-at-the-gate.md) in all its runs, and for up to 5.9 s around a move. `two-half-sites-small-machines` lost packets for 87 ms.
- With [ticks and borders](small-machines-with-ticks.md) it reset nothing, but lost 0.32%, and for 8.7 s around a move.

The stand-in's symptom is its own, so no test shows theirs.

**Cause.** Twelve sites need over 40 cores of the one machine. On the small ones, the loss goes with stolen CPU time.
That was repeated with three gates, 92 customers, borders and a drain, by stopping each gate's process in random bursts of up to 142 ms for 30 s:

| stolen | runs | stalls over 50 ms | failovers | resets, repairs, wrong routes | packets lost of 1.5 million |
| --- | --- | --- | --- | --- | --- |
| a fifth | 1 | 82 | 372 | 0 | 0 |
| three quarters | 7 | about 500 | 921 to 1,171 | 0 | 0 to 615 |

The failovers are by the rule: a machine that stands still cannot say that it is busy, and a silent gate must be replaced after 77 ms. Each counts once for each customer.
The losses are [KN58a](bug-stall-passes-for-a-growing-backlog.md) and [KN60](bug-one-customer-loses-packets-with-no-fault.md). These gates needed a tenth of a core, whereas the fleet's had no idle time. Its resets and its 3.1 s were not repeated.
`tests/sim/stolen_time_test.cc` plays the same bursts.

**Until it is fixed.** Give I/O nodes cores that no other machine shares.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k fleet-on-one-machine`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
