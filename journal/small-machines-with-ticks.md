# A site on small machines, with ticks and borders

Topic: runs. `site-small-machines` on 85 one-core machines, once hosts run by ticks and nodes wake once in a beat.

**The question.** Is a site under half busy when each datagram is dear, and does it then ride out stolen time? [The last runs](small-machines-with-tables-at-the-gate.md) had the median machine 73 to 81% busy.
One machine cannot say: a datagram costs 2 µs there, and over 25 between these. The scenario needs 85 machines, and fewer would not have its mesh of 27 I/O nodes and 34 hosts.
It is also the first run in which a border has one small core, shared with its network.

## Three runs

Each had another 85 machines, none of them chosen. Later runs have all other work that had landed, so the table does not give any one change's gain. *Busy* is all but idle time, read inside the machine from 48 to 80 s.

| | 3a4c58bd, seed 87001 | control waits for the beat, 87003 | borders have their gates, [87004](runs/scale/site-with-ticks.json) |
| --- | --- | --- | --- |
| verdict | **did not converge** in 400 s | **failed,** and was stopped at 311 s | **failed** |
| converged after | | 194 s | 185 s |
| sessions reset | about 31,000 ends, in the start | 2,444 | 0 |
| packets lost before the first fault | | 749,943 | 0 |
| in all | | 0.50% | 0.32% of 681 million; 548 reordered |
| the longest loss around a move | | | 8.7 s |
| a move of a border's seat took | 43 to 55 s | 88 to 153 s | 18 to 48 s |
| every host patched in | | not in 180 s | 222 s |
| the median I/O node; host was busy | | 63%; 50% | 52%; 36% |

During the last run's patch those were 56% and 43%. So **hosts are under half busy, and gates just miss it.** No route was wrong in that run, and no packet misdelivered.

## What went wrong, and what was changed

**A border's gate was full with no traffic at all.** In the first run it had a slow machine, on which 7,000 datagrams a second took everything. A border has a session with every customer, so 2,500 were reset again and again.
The gate also [called its paths lost](bugs/overloaded-gate-blames-its-paths.md), and 190 moves off it failed.

A fourth run, with small tables, gave a count of what a gate sends and receives at peak. Only 2,400 of its 7,950 datagrams a second were full bundles of packets. Each host wrote to each of its gates in nearly every round.
So where nodes linger, segments, table chunks and copies of counters now wait for the beat. One gate of each run, with about the same load:

| datagrams a second, both ways | before | after |
| --- | --- | --- |
| with 9 hosts | 1,750 | 980 |
| with 11 I/O nodes | 1,370 | 1,020 |
| with switches | 4,700 | 4,810 |

That is an eighth fewer in all. To hold segments for a switch until the beat would save 300 more. It was not built, as they must have left before a gate says that it has.

**A border's gate is still the worst one to overload.** In the second run three busy customers failed over to it, and 2,400 sessions were reset within 9 s. The first guess was the border's own handover, which failed just then, but its epoch never stopped.
Now a site with 20 I/O nodes for each pair leaves a border's gate to it alone. To count a border as a larger load was considered: with six gates it would empty two during the start, just before the peak.
In two of four starts of a site with 20, its first 96 customers all got one gate, with their standbys at the borders' gates. They came 80 ms after the site's config, when, it seems, only those three had tested their paths.

**A border was copied at 10 MB/s or less.** The least window of a copy assumed a round trip of 7 ms, and hosts that linger take over 30. It now grows with the linger, to four times its size here.

## Stolen time is still not ridden out

Twelve of the last run's gates were overloaded at some time. These are all gates' intervals of 2 s at peak:

| stolen | intervals | of which overloaded |
| --- | --- | --- |
| under 10% | 3,377 | 0.5% |
| 10 to 25% | 577 | 20% |
| more | 231 | 53% |

That is [as before](small-machines-with-tables-at-the-gate.md#what-makes-a-gate-slow), and the lost share is within the earlier runs' range. The loss was not traced customer by customer. Perch's own process had about 20% of a full gate's core, and the virtual network the rest.
Two thirds of a gate's datagrams are now with the switches. The leader moves few customers off a gate that is slow but has only the mean load: one was overloaded 21 times. [Relieving such gates](small-machines-with-tables-at-the-gate.md#relieving-slow-gates-which-was-taken-out-again) fed on itself when all were three quarters busy, and has not been tried at half.
