# Benchmarks of release 0.3

Topic: runs. The main job against 0.2.1 and against the first working version, a whole night, and the borders' benchmark.

Each table is from a virtual machine of its own, with 32 cores that ran nothing else. Its host had other tenants. The two builds ran alternately, with fresh seeds, and customers' packets came in bundles.

## Against 0.2.1

With borders, and the seeds 98301 to 98303. This machine was less quiet: its cores waited for the host for 1 to 7% of the time in the later build's runs, and for 3 to 6% in 0.2.1's. No run reset a session.

| | 0.2.1 | 13527a88 |
| --- | --- | --- |
| `drain-150` | passed two; a route took 1.4 s in the other | passed all three |
| its drain, s | 6.2, 4.2, 3.7 | 2.5, 2.1, 2.1 |
| route delay at 99%, ms | 22, 156, 14 | 90, 90, 98 |
| hosts' CPU, s | 201, 185, 184 | 67, 66, 77 |
| I/O nodes' CPU, s | 86, 81, 79 | 61, 66, 65 |
| `full-site` | failed all three; we stopped two after 290 s | passed all three |
| its start, s | 139, 123, 111 | 62, 69, 79 |
| its drain, s | unfinished after 86, 151 and 164 | 5.1, 2.6, 3.4 |
| packets lost, millions | 23.9, 3.3, 36.6 | 0 |
| the worst stall, ms | 4,026, 535, 7,601 | 13, 20, 63 |
| route delay at 99%, ms | 3,277, 1,114, 5,243 | 90, 90, 94 |
| hosts' CPU, s | | 297, 304, 319 |
| I/O nodes' CPU, s | | 181, 192, 199 |

0.2.1's runs of `full-site` lasted longer, so their CPU times do not compare. The later build's start, and its CPU times, are an eighth or more above [those on a quiet machine](where-the-time-goes.md#on-a-quiet-machine).
All three starts, and one drain, miss their goals.

## The last build

9dc40396 was played alone, once each, with the seeds 98401 to 98403 and no stolen time. No run reset a session.

| | verdict | the start, s | the drain or patch, s | packets lost; reordered | the worst stall, ms | the worst route, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `full-site` | passed | 59 | 4.5 | 0; 0 | 13 | 205 |
| `full-site-four-hosts` | passed | 56 | 2.9 | 0; 0 | 26 | 183 |
| `full-site-night` | **failed** | 60.2, against 60 | 70 | 30,816, all at the gate's crash; 276 | 160 | 688 |

The night's patch added a stall of 117 ms, against 20, and the worst of all its steps 156, against 150. The start is as before on a quiet machine, so the slower ones above were probably the machine's.

## Against the first working version

35a06df has no borders, so both had direct peering. Each was judged by its own lab. The seeds were 98201 to 98203.

| | 35a06df | 878ceb2d |
| --- | --- | --- |
| `drain-150` | passed all three | passed all three |
| its drain, s | 3.4, 3.7, 4.0 | 1.8, 1.2, 1.2 |
| the worst stall, ms | 12, 14, 19 | 6, 6, 4 |
| route delay at 99%, ms | 8, 9, 9 | **82** in all three |
| hosts' CPU, s | 175, 182, 181 | 46, 44, 45 |
| I/O nodes' CPU, s | 122, 125, 127 | 59, 60, 60 |
| `full-site` | failed all three | passed all three |
| its start, s | 32, 39, 31 | 35, 24, 36 |
| its drain, s | 3.8, 3.4, 2.8 | 1.3, 0.8, 1.2 |
| sessions reset | 8, 573, 16 | 0 |
| packets lost, millions | 14.8, 17.2, 9.8 | 0 |
| the worst stall, ms | 583, 1,733, 514 | 36, 13, 100 |
| route delay at 99%, ms | 2,490, 3,670, 2,228 | 82, 82, 86 |
| hosts' CPU, s | 652, 646, 644 | 251, 229, 241 |
| I/O nodes' CPU, s | 205, 201, 208 | 196, 181, 185 |

Routes are ten times slower in the smaller site, which is the price of [ticks](hosts-run-by-ticks.md). The goal for that delay was 80 ms.

## A whole night

`full-site-night`, before [the fixes to gates' work on tables](nights-on-32-cores.md). Every run failed.

| | 0.2.1, seed 97001 | fd3cb450, 97001 | fd3cb450, 97003 |
| --- | --- | --- | --- |
| stolen time | 1% | 5% | 2% |
| the start, s | 168 | 66 | 69 |
| the patch | stalled after 86 s | 115 s | 69 s |
| packets lost in it; in all | 2.3; 3.8 million | 5.5; 6.7 million | 0; 40,813 |
| sessions reset | 207 | 47 | 0 |
| the worst route, s | 19.0 | 6.1 | 2.7 |

## Borders and tables

`scripts/bench`, with the seeds 98101 to 98103. Only these figures of those passes were kept.

| | 0.2.1 | a6994b54 | goal |
| --- | --- | --- | --- |
| a border's owner, µs for a route | 1.79, 1.92, 1.80 | 1.55, 1.25, 1.43 | 1.2, missed |
| its shadow | 1.73, 1.74, 1.66 | 1.29, 1.05, 1.17 | several times less than the owner, missed |
| `border_vs_bird` | 0.57, 0.66, 0.53 | 0.47, 0.36, 0.41 | 0.5 |
| bytes for a route | 17.5 | 19.9, 19.6, 19.3 | 20 |
| `fanout_vs_frr` | 0.28, 0.18, 0.29 | 0.27, 0.29, 0.26 | 0.12, missed |
| `tcp_vs_linux` | 0.79, 0.60, 0.93 | 0.52, 0.61, 0.79 | 0.9, missed |
| the least TCP flow, of its sold rate | 0.92, 0.84, 0.94 | 0.95, 0.93, 0.83 | 0.9, missed once by each |

The ranges of `tcp_vs_linux` overlap, so a regression there is neither shown nor excluded. 0.2.1's 0.18 came with a slow run of FRR.
