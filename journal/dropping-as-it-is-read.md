# Dropping the excess as it is read

Topic: packets. An overloaded gate queues nothing for want of its own time. It holds every customer to one rate, which follows the wait in its socket. A relief of slow gates was tried, and taken out again.

## The problem

A queued frame cost two or three times as much as a forwarded one, so [an overload fed itself](a-cheaper-gate.md#beyond-its-capacity-a-gate-loses-too-much). `experiments/overload/run` shows it with one gate, which is stopped for 6 of a run's 8 s:
in every 10 ms (*steady*), or for 10 to 100 ms at a time (*bursts*). It has two heavy customers, five medium ones and about 100 light ones, all in bundles.
The *fast* site has 700,000 packets a second. The *small* one has 74,000, lingers 8 ms, and burns 100 µs for each datagram, like [a small machine](small-machines-with-ticks.md) with stolen time.

## The design

The socket is the only queue. `FairRate` looks at the shortest wait in each 40 ms, which no stall explains. Once that is over 100 ms and does not fall, each customer's data is held to one rate.
The rate falls by a factor of e for each 100 ms that the wait rises, and is set so that the wait falls by a twentieth of the time. [After stalls it begins later](bugs/brief-overload-costs-the-heaviest.md). Nothing is dropped while the wait is under 20 ms, so a gate that drops is not idle.
Frames under the rate go by the cheap way. The others are classified, so that no control frame is dropped and no forged one spends a customer's rate. The dispatcher lost its turns, its heavy customers and its shed backlogs.

## What it gains

fd3cb450 and 878ceb2d took turns, with seeds that were not tuned on. They had five cores of a machine with a load of 30 to 100, so the gate's share varied from run to run.

| lost, % | fd3cb450: all | of the light | 878ceb2d: all | of the light |
| --- | --- | --- | --- | --- |
| fast, steady 20% | 0 | 0 | 0 | 0 |
| fast, steady 65% | 42.5; 53.0; 48.4 | 20.7; 13.0; 17.0 | 26.3; 25.0; 13.4 | 0; 0; 0 |
| fast, steady 75% | 66.6 | 46.9 | 20.8 | **1.4** |
| fast, bursts of 50% | 22.3; 26.4; 45.1 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| fast, bursts of 75% | 81.3 | 54.5 | 59.9 | **29.9** |
| small, bursts of 55% | 18.8; 14.0; 14.8 | 6.2; 0; 0.8 | 8.9; 5.2; 12.5 | 0; 0; **0.4** |

No session was reset and no packet reordered. With 65% stolen, a second of the gate's CPU time delivered 1.2 to 1.4 million packets, against 0.8 to 1.0 before, and 1.4 to 1.6 where it dropped nothing. The rest goes to reading what is dropped.
At the 99th percentile light customers waited 156 to 293 ms there, against 1,049 to 1,311. In virtual time, with steady costs, the gate is never idle and loses its excess to within 2% of the heavy customers' packets (`tests/io/fair_rate_test.cc`).

**Light customers do wait.** Their median was 55 to 98 ms, against 8 to 180, and 279 to 524 ms in the small site. And medium customers lose where they used not to, as heavy ones no longer lose nearly all.
**To read a bundle costs a quarter of forwarding it,** and far more on small machines. A gate that cannot read what comes still loses blindly, BGP too. Two gates with a tenth of a core and 400,000 packets a second each reset 34 sessions, against 882.

A wait that stands over 100 ms and never falls sheds even a lone customer of 20,000 packets a second. So the test of a light customer's hold has a wait of 90 ms, and `Window.NorWhileItShedsAnother` has the longer one, beside a flood.

Plain VXLAN gains nothing, as the kernel diverts its heavy senders first: 18.1% were lost against 18.7%, in one run with 85% stolen. Both builds reordered about 1,000 packets there.

## What failed

| tried | result |
| --- | --- |
| Scaling the rate by the gate's speed in each 40 ms | It chased the machine's noise down to the least rate, and medium customers lost 27 to 57%. |
| Beginning with the first long wait | One stall of 600 ms passed for an overload. |
| Making the wait fall by two thirds in a second | Packets were dropped for 2 s after an overload, by a gate that was catching up by itself. The twin `gates-catch-up` found that. |
| Going by the wait alone | In a full socket it cannot rise. An overflow now counts as a rise. |
| A least rate of 50 a second, not 1,600, near the longest wait (`experiments/overload/lower-floor.patch`) | It was to save BGP in bundles. It lost 45% against 25%, and with more load 88% against 74%, and reset no fewer sessions. |
| Reading for up to four times as long in a round while behind | No gain showed above the noise. The lab has few switches here, so it may yet help a large site. |

## Did it harm the runs on 85 machines?

Two [runs](the-fleet-with-joined-sites.md) of 5a4a676a, which has the fair rate, went far worse than [the last without it](small-machines-with-ticks.md). Their logs do not point at it, so it stays. They cannot clear it either: the machines and much else differed.

**223,493 packets were reordered in `two-half-sites-small-machines`,** against 548 in that earlier run, which had no failover of a gate.

| one build, one run | lost | reordered | failovers of gates | moves of gates after the start | of those, over 1 s |
| --- | --- | --- | --- | --- | --- |
| site 0 | 146,783 | 144 | 0 | 88 | 14 |
| site 1 | 647,746 | 223,349 | 988 | 997 | 440 |

So gates can be overloaded and reorder next to nothing. The reordering goes with failovers and [late old gates](bugs/old-gate-over-a-second-behind.md). The report has no time of a reordered packet, so those two were not told apart.
Whether the fair rate makes failovers likelier is not known. Site 1 had about 170 more before there was any load.

**`site-small-machines` lost 16%.** Its two worst gates were the borders' standbys. The worse was 59% busy with no traffic, where another gate was 27%. It was full 9 s into the ramp of 40 s.
From 13.5 s on, its light and heavy customers alike lost about nine packets in ten. So it could not read what came, and no rate helps then.

- *It did not hide its overload.* The leader's first move off it ended at 11 s. Four succeeded, and 28 failed, as did 194 off the other gate. In the two that were traced, a repair replaced a term that had not started in 4 s.
- *Its load counts what the fair rate drops,* but not what it drops unread, which it never counted. That probably explains why no handover off it began for over three minutes: it would have looked lighter than the mean. The reports were not logged, so that is not proved. It is not fixed.

One machine shows the same collapse with and without the fair rate. This is the small site, with seeds 6101 and 6102, on four cores of a machine with a load of about 80:

| steadily stolen | fd3cb450: lost, % | of the light | resets | 13527a88: lost, % | of the light | resets |
| --- | --- | --- | --- | --- | --- | --- |
| 80% | 68.3; 68.2 | 67.9; 68.0 | 84; 6 | 67.2; 66.0 | 66.0; 65.0 | 0; 0 |
| 90% | 75.6; 75.7 | 76.0; 75.7 | 1,477; 1,101 | 76.5; 75.9 | 75.7; 75.0 | 1,055; 959 |

## Slow gates

[The first relief](small-machines-with-tables-at-the-gate.md#relieving-slow-gates-which-was-taken-out-again) moved load to any gate that had not failed yet. A gate's measure of its capacity is no guide either, as it sees neither stolen time nor the virtual network's.
So a target must have had no late packet for 10 s, and is filled only to 110% of the mean. The slow gate keeps half the mean. At first the rule for idle gates refilled it the moment that its overload ended, so that now waits a minute.

`experiments/overload/one-slow-gate.yaml` has five gates, with datagrams of 40 µs, of which one is slowed by 86% for 14 s:

| packets lost of 10.7 million | seed 5201 | 5202 | 5203 | 5204 |
| --- | --- | --- | --- | --- |
| with the fair rate alone | 491,200 | 601,829 | 361,579 | 687,267 |
| and the relief | 2,759 | 468,433 | **849,533** | 138,035 |

The seed that it was tried on gave 351,612 and 12,456. With 5202 most moves came only as the gate got its time back. Those builds had no wait before a refill yet. In the relief's run with 5203 the cores were crowded: a node waited for one for 16 of 29 s, and all five gates were overloaded before the one was slowed. So 5204 was added.
**The gain is likely, and not established.** The builds also differed in the overflow's rule and in the pace below.

**It was taken out,** and is `experiments/overload/relief.patch`. In [its one run on many machines](the-fleet-with-joined-sites.md#the-runs) four sites made 7,878 moves for load, while the median gate went from 60 to 95% busy at a constant load.
That does not convict it, as a lone site collapsed without it. But the first relief failed in the same way, and a gain that is only likely does not pay for that risk. The two were not played side by side under load.

## A drain of hosts at busy gates

A late gate was given one term at a time, and each waits in its queues, for up to the 250 ms that a turn lasts. Moves of gates stood in the same line, and the heaviest first.
With two overloaded gates and 300 customers, the drain of one host of four took 7 s, nearly all of it in that line. Terms that change only hosts now have their own, which moves at each of the leader's ticks.
In bundles that took the drain from 8.0 to 5.8 s, and from 17.5 to 14.9 s. In plain VXLAN, where a term took 50 ms anyway, it stayed at 4.8 s. Each is one run.
That may explain [the 84 s of `full-site-plain`](a-cheaper-gate.md#standard-vxlan), but not its route of 103 s, and it was not played again.
