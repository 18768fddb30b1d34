# Benchmarks of release 0.2

Topic: runs. A drain takes 0.58 of release 0.1.0's time and 0.42 of the baseline's. Passing a table, a cold start and an idle sandbox all cost more than before.

All runs but the profiles were on otherwise idle 32-core virtual machines, whose hosts had other tenants. Each table is from a machine of its own.
[The manual's figures](../docs/performance.md) are from 4b35196: every measurement of `scripts/bench` once, a few at a time with `--only`, and `drain`, `table` and `full_site`
three times, with seeds 7401 to 7403. Of those on request only `bird_move` ran.

## The main job against 0.1.0

Alternately, in that same pass. `full-site` had `--shards 8`.

| | a1e777d | 4b35196 |
| --- | --- | --- |
| **`drain-150`** | 3 passed | 3 passed |
| the drain, s | 4.19, 2.66, 3.18 | 2.18, 1.59, 1.85 |
| the worst stall, ms | 16.1, 10.8, 15.8 | 8.7, 4.9, 5.4 |
| delay at 99%, ms | 2.6, 2.2, 2.2 | 0.77, 0.70, 0.70 |
| bytes a route | 232, 243, 225 | 208, 206, 209 |
| packets reordered | 0, 0, 0 | **9, 4, 2** |
| the cold start, s | 34, 37, 27 | **53, 46, 51** |
| **`full-site`** | 1 passed; in the third the lab offered too little | 3 passed |
| packets lost, of 91 million | 548,203, 0, 0 | 0, 0, 0 |
| the drain, s | 3.02, 2.37, 2.37 | 1.70, 1.50, 1.24 |
| the worst stall, ms | 117, 55, 44 | 11, 10, 18 |
| delay at 99%, ms | 25.6, 5.9, 7.2 | 1.6, 1.7, 1.3 |
| the cold start, s | 31, 29, 28 | 31, 25, 23 |

In a1e777d's first turn the machine's CPUs waited 84 s for their host, and in its third 27 s. So its second is the fairest, and gives the same ratio, 0.60.

## Against the baseline

Alternately, with seeds 7301 to 7303. Both scenarios were cut off 8 s after their drains began.

| | [35a06df](baseline.md) | 166f5b7 |
| --- | --- | --- |
| **`drain-150`** | 3 passed | 3 passed |
| the drain, s | 5.07, 2.91, 3.66 | 1.37, 1.90, 1.55 |
| the worst stall, ms | 20.1, 11.4, 28.3 | 9.2, 4.2, 8.8 |
| delay at 99%, ms | 2.3, 1.5, 1.8 | 0.70, 0.77, 0.67 |
| hosts' CPU, s | 97, 85, 90 | 58, 63, 60 |
| I/O nodes' CPU, s | 60, 56, 58 | 32, 35, 33 |
| bytes a route; the baseline has two copies and no gates' tables | 146, 144, 143 | **203, 207, 211** |
| the cold start, s | 28, 21, 24 | **49, 47, 45** |
| **`full-site`** | none passed | **2 passed** |
| packets lost, of 47 million | 8.3, 6.9, 7.0 million | 0, **21,752**, 0 |
| sessions reset | 64, 123, 8 | 0, 0, 0 |
| the drain, s | 4.16, 2.31, 2.47 | 1.34, 1.69, 1.80 |
| the worst stall, ms | 699, 528, 474 | 10, 61, 15 |

That loss was one customer's, over 139 ms, before the drain. The CPUs waited 29 s for their host in that turn, against 1.5 and 9 in the others. It was not traced further.

## What bounds the misses

**`drain_vs_bird_table`, 1.0 for 0.5: the targets' cores.** By the leader's logs of three drains, the small customers have gone within 0.5 s. Eleven full copies go to six hosts.
One that has a host to itself takes 0.9 to 1.1 s, and two that share one mostly 1.3 to 1.9. Those hosts also send the copies, as shadows, and route their own customers.
A profile is flat: no function of the copy has over 2.3%. The goal needs [memory shipped as it is](copying-tables.md), or a second core.

We had [suspected tagged copies and history](main-job-with-tables-at-the-gate.md), as e2c92d8 drained in 1.3 s. But it took 0.59 of a1e777d's time, and this build takes 0.58.
So the machines differ, and no loss is shown. The two builds did not run side by side.

**`table_vs_bird`, 0.68 for 0.3: the owner's core.** This one is a real loss.

| alternately | a1e777d | c0158eb | 4b35196, on another machine |
| --- | --- | --- | --- |
| of BIRD's time | 0.48, 0.44, 0.36 | 0.59, 0.58, 0.58 | 0.68, 0.68, 0.62 |
| seconds | 0.71, 0.70, 0.70 | 0.95, 1.05, 1.02 | 1.23, 1.23, 1.15 |
| the owner's CPU, s | 0.67, 0.70, 0.66 | 0.94, 1.05, 1.01 | 1.02, 1.06, 0.91 |
| the shadow's | 0.61, 0.64, 0.66 | 0.76, 0.79, 0.84 | 0.77, 0.80, 0.78 |
| the gate's | 0.23, 0.27, 0.27 | 0.61, 0.61, 0.69 | 0.46, 0.43, 0.38 |

In a profile of c0158eb on a busy machine, importing is 46% of the owner, half of it misses in the trie and in the indexes of attributes and paths. Publishing to the gate is 10%, exporting 8% and sending datagrams 8%.
The shadow does neither publishing nor sending, and alone takes 0.43 of BIRD's time. In the last column the owner also idles a sixth of the time, which is new and not traced.

| tried | before | after | |
| --- | --- | --- | --- |
| The gate fetches the branches for 32 routes side by side. `fib_bench` on a shared machine, ns a route, unsorted: | 457, 335, 384 | 204, 193, 235 | Kept. |
| the same, sorted, as in a whole table | 84, 135, 132 | 103, 136, 149 | Perhaps a little slower. |
| the gate's CPU in `table`, s | 0.83, 0.67, 0.83 | 0.65, 0.57, 0.66 | Both runs of 0.83 were disturbed. |
| The owner fetches the index of attributes while it looks for the prefixes. Its CPU, s: | 1.25, 0.97, 1.02 | 1.02, 1.01, 1.14 | No gain; dropped. |

**`fanout_vs_frr`, 0.33 for 0.25,** has the same bound: the owner takes 3.4 CPU seconds of the 4.0, and the shadow 3.2. It took 2.3 s in 0.1.0.

**`internet_25_vs_1` is met, at 4.3, only because one customer got slower,** from 2.7 s to 3.9. Seven runs of earlier builds gave 5.1 to 6.1. The 25 take 17 s as before, in which the border's host works for 12.6 s and the busiest for 14.4.
We first blamed the busiest gate, whose core was full. It now takes 10.8 s, and nothing was gained.

**`drain_bytes_per_route`, 208 for 200,** is read at time 0, while [the first feeds still hold their indexes](ten-million.md#bytes-a-route).
**The `gate_*` keys** [wait for memory](ten-million.md#the-roofline). The same program gave 7.9, 5.8, 2.9 and 0.063 on a shared machine, at 743,000 packets in a CPU second.
**`leader_idle_share`, 0.13 for 0.1,** was 0.11 at c0158eb, and includes [the lab's questions](a-leader-that-follows-changes.md).

## Missed, and not profiled

| | now | goal | earlier |
| --- | --- | --- | --- |
| `drain_packets_reordered` | 4 | 0 | 0 in 0.1.0 |
| `idle_sandbox_kb` | 91 | 64 | [64](idle-sandbox.md) |
| `host_pps_per_core` | 1.7 million | 2 million | 2.4 million |
| `io_bundled_vs_relay` | 0.44 | 0.6 | 0.33 at efa401f, on a disturbed machine, where `io_plain_vs_relay` was 0.60 |
| `udp_ping_vs_linux` | 5.3 | 4 | 2.3 on a shared machine |
| `tcp_vs_linux` | 0.88 | 0.9 | 0.85 there |

[The figures of 0.1.0](performance-runs.md) have their own entry.
