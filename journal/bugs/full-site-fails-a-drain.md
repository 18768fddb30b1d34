# A plain drain of a full site can stall, lose packets, or delay a route for over a second

Bug KN121, KN59. Open. Effect: overload.

**Found by** a reading of the project's own records, KN121, KN59.

**How it showed.** At 9a66ff08, `full-site` with direct peering lost 2.9% of its packets with seed 32007. Of three later runs two passed, and one lost 0.4% while CPU time was stolen from its machine.
With borders and seed 614202 it lost none, but a route took 1.26 s, against 1, and the drain 14.8 s in place of 1.5.

**Cause.** A gate that loses part of its core falls behind, and [then loses far more than its excess](../a-cheaper-gate.md#beyond-its-capacity-a-gate-loses-too-much). The routes' delay is not traced.

**Until it is fixed.** Drain outside the peak, and give I/O nodes cores of their own.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'full-site and not plain'`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.

For a while it was much worse than in 0.2.0, by [G618](holds-walk-the-whole-table.md) and [G619](slow-copy-of-a-border-never-ends.md).
After their fixes 9a66ff08 and 1c361c45 were run alternately with borders, on 32 cores that ran nothing else. Every run of `full-site` failed, and said that the machine was too busy. No session was reset.

| three fresh seeds each | 9a66ff08 | 1c361c45 |
| --- | --- | --- |
| `full-site`: the drain, s | 31.9, 11.1, 34.5 | 14.9, 21.6, and unfinished after 92 |
| its worst route delay, s | 1.9, 2.5, 3.2 | 1.4, 2.3, 2.2 |
| its packets lost | 0, 0, 878,548 | 0 |
| `drain-150`, which passed each time: the drain, s | 3.8, 3.8, 2.2 | 3.3, 2.5, 4.3 |
| its worst route delay, ms | 382, 530, 413 | 536, 426, 434 |
| its hosts' CPU, s | 171, 173, 168 | 189, 177, 184 |

The unfinished drain, with seed 129939, had one customer to go after four failed moves. Its logs were not kept. It may be [G621](endless-work-holds-up-a-drain.md), as a border that has been copied must catch up with its owner.

The failed handovers were traced, and [moves now converge](../moves-converge.md). With borders and seed 61201, one run each on 32 cores that ran nothing else:

| | af2ea8cd | 3cafa518 |
| --- | --- | --- |
| converged after, s | 122 | 114 |
| the drain, s | 23 | 30 |
| failed moves | 1 | 0 |
| resets | 0 | 0 |
| packets lost | 36,872 | 168,693 |
| route delay at 99%; at worst, ms | 524; 2,994 | 164; 1,375 |

[Faster copies](../copies-without-a-pace.md) then brought the drain to 5 to 7 s, with no loss and no route over 500 ms in it. Both runs still lost packets at other times, at a gate that was full.

In both runs of the table the first loss was of `branch-224`, with no fault or move to account for it, as in [KN60](one-customer-loses-packets-with-no-fault.md). It was not traced.

With two more seeds at ee1b0841, alternately with af2ea8cd. No run lost a packet or reset a session, and the lab called the machine too busy in all.

| | af2ea8cd, 73411 | ee1b0841, 73411 | af2ea8cd, 73412 | ee1b0841, 73412 |
| --- | --- | --- | --- | --- |
| verdict | failed | failed | failed | passed |
| converged after, s | 117 | 106 | 114 | 108 |
| the drain, s; failed moves | 52; 2 | 19; 0 | 10; 0 | 25; 0 |
| route delay at 99%; at worst, ms | 393; 3,780 | 94; 1,390 | 172; 2,300 | 98; 790 |
| hosts' CPU, s | 973 | 670 | 650 | 668 |

Seed 82001 at ee1b0841 lost 651,900 packets, all of the heaviest customer, and most before the drain. Its gate, which forwards in user space here, logged `overloaded` twice, for 2.3 and 1.2 s.
It was 69% busy on average, yet dropped every packet of that customer for up to 394 ms at a time. [The table of that run](../where-the-time-goes.md) has the rest.

At 357559a4 [three fresh seeds passed](../where-the-time-goes.md#after-ticks-a-cheaper-border-and-placement-by-cpu) with borders, and three with direct peering, on a quiet machine. It stays open. Those drains moved only a border, both runs that drained customers too lost packets, and so do runs on machines with stolen CPU time.

That second drain is now `full-site-four-hosts`. With cheaper packets it [passed once, with 7% of the CPU time stolen](../where-the-time-goes.md#with-customers-drained-too-and-cheaper-packets). It failed six times since, with 3 to 22% stolen, five of them by losing packets at gates that had fallen behind.
On a quiet machine it then [passed three fresh seeds](../where-the-time-goes.md#on-a-quiet-machine). So what is left is a gate that loses part of its core.

Such a gate [now loses only its excess](../dropping-as-it-is-read.md), and in a small experiment nothing where it lost 22 to 45%. The bug stays open: the full site has not been played with that, and the routes' delay is not traced.
