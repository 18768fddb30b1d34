# Sites on small machines lose packets and sessions, and can collapse at peak; the whole fleet overloads a single machine

Bug KN130, KN117, KN118, KN58, FL1, FL2. Open. Effect: overload.

**Found by** a reading of the project's own records, KN130, KN117, KN118, KN58; and FL1 and FL2 by [runs of up to six joined sites](../the-fleet-with-joined-sites.md).

**How it showed.** [The fleet's entry](../the-fleet.md) has the runs. `fleet-on-one-machine` [now starts](../nights-on-32-cores.md#the-fleet-on-one-machine), but loses packets and does not get through its patch. It stands in for these, which need many machines:

- **FL1: a full gate stays full, and overload spreads.** `four-sites-small-machines` lost 11% of its packets, reset 159,716 sessions, and did not finish its patch. `site-small-machines` lost 16%, and reset 30,806.
  Behind such gates packets followed routes that had changed seconds before, and changes of config waited for minutes.
- **FL2: at rest, some customers are always unprotected.** So `six-sites-small-machines` never reached time 0. Nor did three of five lone sites on the same machines, in which sessions were down.
- On better days `fleet-small-machines` lost 0.077% and reset 4 sessions, and `site-small-machines` lost [0.0005 to 0.86%](../small-machines-with-tables-at-the-gate.md). Both lost packets for seconds around a move, against 50 ms. Those runs were of older code.

The stand-in's symptom is its own, so no test shows theirs.

**Cause.** Twelve sites take 27 of the one machine's 32 cores at rest. On the small ones, the loss goes with stolen CPU time, which itself rises to 29% as a machine fills.
A gate that cannot read all that comes starts no term in time, so the moves off it fail. The first placement can give it three times the mean load. A relief of slow gates may have spread the overload, and was taken out.

Stolen time was repeated with three gates, 92 customers, borders and a drain, by stopping each gate's process in random bursts of up to 142 ms for 30 s:

| stolen | runs | stalls over 50 ms | failovers | resets, repairs, wrong routes | packets lost of 1.5 million |
| --- | --- | --- | --- | --- | --- |
| a fifth | 1 | 82 | 372 | 0 | 0 |
| three quarters | 7 | about 500 | 921 to 1,171 | 0 | 0 to 615 |

The failovers are by the rule: a machine that stands still cannot say that it is busy, and a silent gate must be replaced after 77 ms. Each counts once for each customer.
The losses are [KN58a](stall-passes-for-a-growing-backlog.md) and [KN60](one-customer-loses-packets-with-no-fault.md). These gates needed a tenth of a core, whereas the fleet's had no idle time. Its resets and its 3.1 s were not repeated.
`tests/sim/stolen_time_test.cc` plays the same bursts.

**Until it is fixed.** Give I/O nodes and hosts cores that no other machine shares, and keep I/O nodes under half busy at peak.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k fleet-on-one-machine`. It needs the whole machine. The run that gave its symptom was stopped before its verdict, so it may break other promises too.
The case with direct peering never started, and has not been played since hosts run by ticks.
