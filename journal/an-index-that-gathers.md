# A border's index gathers new prefixes, and a host's heap has huge pages

Topic: routes. While a table comes, a Bloom filter says that a prefix is new, and each page is written once for several. That takes a fifth off a route in the benchmark, and a tenth off the start. Huge pages take a third off a copy in the benchmark, but not in a site.

## The problem

A route cost a border 2.5 µs in `full-site`, and 1.2 in [its benchmark](what-a-border-waits-for.md), where the index was half of it. Prefixes come in no order, so each waits for a page of its own, searches it, and moves half of it.
In a drain, 39% of the time of a copy's target went to fresh pages.

The question for a whole machine is what else a border's host does in the start, and where a border's move waits.

## Options for the index

| | |
| --- | --- |
| a hash table | 0.2.1 must be able to read the pages, and listings need the order. |
| sorting each turn's prefixes | A turn has 128, and a full table 5,400 pages, so no two share one. |
| buffers that are only a cache, and are emptied whenever the index is saved | Copies would then differ in their pages. Those decide `memory_bytes()`, and checkpoints name them by their hashes. Saving a full table would also be a step of 10 ms. |
| **buffers that are part of the state** | Chosen. A follower replays them, and a copy carries them. A journalled flag closes them for other builds, whose copy waits for that. |

## What each step gains

`bench/border_bench.cc`, on a machine that was busy compiling. Times of equal builds differed by a quarter between cores, so the index's share of the profile is the better figure. It includes the benchmark's own peers.

| | the index, % | a route, µs |
| --- | --- | --- |
| before | 48 | 1.29, 1.54 |
| ranges that gather | 44 | 1.58 |
| their lines are fetched together; a page is not copied byte by byte; entries that stay are not encoded again | 35 | 1.18, 1.25 |

| | a copy of 360 MB: source; target, s |
| --- | --- |
| small pages | 0.55 to 0.66; 0.28 to 0.44 |
| `MALLOC_CONF=thp:always` | 0.26 to 0.50; 0.18 to 0.28 |

`perchd` does not use that setting. `khugepaged` would fill up each huge page of which a part is still in use, so a drained host would grow back. Instead a host advises huge pages for what it maps beyond 32 MB, and takes the advice back around whatever it returns.

A stream was read once in a round, 64 kB at most, and written 256 kB at a time. So a border's copy took 7,000 of its target's rounds. It now reads 256 kB.

## In a site

`full-site` with `host-5` and `host-6` drained too, on 32 cores, with all of the above and under `perf record`. Each is one run. Earlier machines converged in 68 to 73 s, and drained in 5.9 and 7.0.

| seed | stolen | the start, s | the drain, s | verdict |
| --- | --- | --- | --- | --- |
| 91001 | 26% | 94 | 44 | failed: 15% of the packets were lost, from before the drain on |
| 91002 | 2% | 61 | 5.2, for 352 seats | failed on lost packets, from before the drain on, and a route took 2.6 s |
| 91003, as [`borders-lost`](bugs/both-borders-lost-overloads-the-hosts.md) and without `perf` | not noted | 54 | | |

**Where the rest of a route goes.** Of a border's thread in the start of the first run: the border 42%, half of it the index; the kernel 17%, of which waking others and fresh pages are a fifth each; MD5, TLS and the allocator 9%; copying bytes 6%; BGP's parsing 7%; other customers 4%.
No other function has over 2%. So the site adds no one large cost to the benchmark's.

**Where the drain goes,** in the second run. The two copies ran side by side, for 3.6 and 3.9 s, and catching up took 1.1 s. For the first 1.5 s the targets shared their cores with 350 other moves.
**Huge pages did not make fresh pages cheaper there:** they were still 40% of a target's time, at 300 MB/s, which suggests that the hypervisor has to find each page too. Threads that touch them ahead might gain a second on such machines, and were not built.

`site_behind_bird` was run once, on only four cores: 73 s against 14.6, a ratio of 5.0. That cannot be compared with the 3.3 of 32 cores.

## Before and after

`full-site-four-hosts`, cut to 23 s, alternately on one machine of 32 cores, with the fresh seeds 91101 to 91103. The two commits differ by this entry's changes, [VD1's fix](bugs/busy-border-gets-no-shadow.md) and the roll call.

| | 92772749 | 89e87c4b |
| --- | --- | --- |
| the cores waited for the hypervisor's, s | 93, 1, 29 | 3, 1, 357 |
| the start, s | 82, 66, 74 | 65, 59, 77 |
| the drain, s | 6.4, 4.0, 4.8 | 7.0, 4.1, 10.1 |
| bytes a route, in all hosts | 313, 314, 313 | 343, 339, 334 |
| verdict | passed all three | the third lost 985,768 packets and reordered 59,428 |

Only the second pair was quiet in both runs. So **the start is about a tenth shorter, and the drain no shorter.** The hosts take 8% more memory, probably by huge pages.
`reflector-reboot` was played once there, with seed 91104, and lost packets for 2.2 s from 18 s on. That is the symptom of KN119b.

Huge pages were then measured alone at f751ef4d, in the same way but cut to 21 s, with the seeds 93101 to 93103. All six runs passed. Of the first pair 8% and 3% were stolen, and of the others next to nothing.

| | without | with |
| --- | --- | --- |
| the start, s | 77, 58, 61 | 70, 61, 53 |
| the drain, s | 6.0, 3.5, 3.3 | 4.9, 3.7, 2.8 |
| bytes a route | 325, 327, 336 | 341, 341, 342 |

They cost 4% of the memory, and **their gain is within the noise.** They stay for now, as the drain was shorter in two pairs of three. More runs should decide.

**Not tried.** Customers leave a border's hosts only in the start's first half minute, during which the border has under a third of its thread. To place none there at first might gain several seconds more.

## Wrong guesses

- **That the first version would halve a route.** It gained nothing. A quarter of its merge was `std::ranges::copy`, which g++ 12 does byte by byte, and its three lines for each prefix waited for the page tables one after another.
- **That a border with nothing to read has finished its tables.** Ranges were at first closed whenever it was idle. In a site it is idle for a moment again and again, and opening them anew cost more than the pages had. They now close a second after the last long run of new prefixes.
- **That a keepalive is work.** It is not, so a quiet border never closed its ranges, and another build could never have copied it. A unit test found that.

A table that two reflectors send at once gains nothing: each prefix that is there already closes its range.

## Replay

A shadow needs the index, the log, and the bytes in its send buffers. In the benchmark's profile, rendering its output is under a tenth, so to put that off until a promotion would gain little.
Without an index it would be a third cheaper, but would need a second to build one when it is promoted. Neither was built: replay still costs 91% of the owner's work in the benchmark, and gains what the owner gains.
