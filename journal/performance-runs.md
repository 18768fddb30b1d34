# Benchmark runs up to release 0.1.0

Topic: runs. Drains, packet rates, a whole site and memory, at each commit that was measured up to release 0.1.0.

A drain of 150 customers, ten of them with full tables, takes about 3 s and loses no packet. A host's crash delays packets by
36 ms, and loses none either. A host forwards over 2 million packets/s on one core. A whole site on one 32-core machine has more delay than it should.
The first table is the reference. [The latest code](#since-then) is better than it in some figures, and worse in others.

`scripts/bench` measures all this into `build/bench.json`. Shadows are on, bundles are authenticated, every packet and route is
checked, and each host and I/O node has one core. Unless it says otherwise, a figure is from three runs with three seeds on an idle 32-core
virtual machine (AMD EPYC), at commit 2886437. No run was left out; [the commands](#repeating-it) are at the end.

| key | goal | median | runs | toward the peers |
| --- | --- | --- | --- | --- |
| `drain_packets_lost`, and reordered | 0 | **0** | 0, 0, 0 | bundles |
| `drain_extra_stall_ms` | at most 5 | **2.7** | **5.08 (missed)**, -0.7, 2.7 | bundles |
| `drain_route_delay_p99_ms` | at most 100 | **18.4** | 20.5, 18.4, 17.4 | bundles |
| `drain_vs_bird_table` | at most 3 | **1.5** | 1.7, 1.4, 1.5 | bundles |
| `crash_gap_ms`, in runs of 10 s | at most 50 | **30.7** | 30.7, 30.4, 30.9 | bundles |
| `table_vs_bird` | at most 0.5 | **0.43** | 0.49, 0.40, 0.43 | plain |
| `fanout_vs_frr` | at most 0.25 | **0.18** | 0.18, 0.17, 0.21 | plain |
| `host_pps_per_core` | at least 2,000,000 | **2,100,000** | 2.0, 2.2, 2.1 million | bundles |
| `io_plain_vs_relay` | at least 0.7 | **1.18** | 1.18, 1.37, 1.06 | plain |
| `io_bundled_vs_relay` | at least 0.6 | **0.64** | 0.81, 0.64, 0.601 | bundles |
| `bytes_per_route_copy` | at most 48 | **43.6** | 43.6, 43.6, 43.9 | plain |
| `idle_sandbox_kb` | at most 64 | **65.7: missed** | 64.3, 66.1, 65.7 | no load |
| `full-site.yaml` on one machine | passes; p99 delay 2 ms | **passes; 4.4 ms: missed** | 4.4, 4.4, 2.7, [at b09b517](#a-whole-site-on-one-machine) | bundles |

`host_pps_per_core` and `io_bundled_vs_relay` are met with little to spare, and the latter [was missed once on another machine](#packets).
**[Tables and memory](table-runs.md)** explains `table_vs_bird`, `fanout_vs_frr`, `bytes_per_route_copy` and `idle_sandbox_kb`.

## Since then

Six alternating runs on an idle 32-core machine, with seeds 601 to 603. In the second run of each commit the machine's cores waited about 80 s for real ones.

| key | above | 2886437 again | a23572c | its median against the figure above |
| --- | --- | --- | --- | --- |
| `drain_packets_lost`, and reordered | 0 | 0, 0, 0 | 0, 0, 0 | the same |
| `drain_extra_stall_ms` | 2.7 | -1.7, 3.2, 1.6 | -0.8, **7.7**, 2.9 | 6% worse |
| `drain_route_delay_p99_ms` | 18.4 | 16.4, 17.4, 14.3 | 25.6, 19.5, 19.5 | 6% worse |
| `drain_s` | 2.8 | 2.7, 2.0, 2.3 | 2.9, 3.5, 3.1 | **12% worse** |
| `drain_vs_bird_table` | 1.5 | 1.6, 1.3, 1.4 | 1.7, 2.2, 1.6 | **14% worse** |
| `crash_gap_ms` | 30.7 | 30.5, 30.6, 30.7 | 35.5, 35.8, 35.4 | **16% more**, of delay and not of loss |
| packets lost in the crash | 4,075 | | 0, 0, 0 | |
| `table_vs_bird` | 0.43 | 0.51, 0.71, 0.52 | 0.40, 0.36, 0.37 | 15% better |
| `fanout_vs_frr` | 0.18 | 0.25, 0.17, 0.19 | 0.16, 0.18, 0.20 | the same |
| `host_pps_per_core`, millions | 2.1 | 2.2, 2.1, 2.2 | 2.5, 2.1, 2.4 | 14% better |
| `io_plain_vs_relay` | 1.18 | 1.14, 0.91, 1.17 | 1.42, 1.15, 1.06 | 3% worse |
| `io_bundled_vs_relay` | 0.64 | 0.69, 0.41, 0.61 | 0.597, 0.66, 0.57 | 7% worse, and **just under its goal** |
| `bytes_per_route_copy` | 43.6 | 43.8, 43.8, 43.8 | 43.6, 43.7, 43.5 | the same |
| `idle_sandbox_kb` | 65.7 | 69.9, 65.7, 64.8 | 63.6, 63.4, 63.9 | 3% better, and now within its goal |
| `full-site.yaml`, delay at 99%, ms (at 26567d6, by itself) | 4.4 | | 5.6, 2.9, 3.3 | 24% better; passes, with nothing lost |

**One drain has become slower.** The likely cause is a change to placement that [evens out a whole night's work on busy machines](patching-a-busy-site.md#what-it-cost).

**The crash is measured differently.** Its packets are [sent again](reclaiming.md), so the figure now runs until the first of them arrives. It used to
run from the first lost packet to the last.

**The first hundred fixes cost a drain nothing that could be measured.** In three alternating runs of `drain-150.yaml` with seed 6113 it took 2.98 s (2.73 to 3.00) at 51a0c54,
and 2.73 s (2.31 to 3.44) at d166386. CPU time rose by 2.5%.

**The later ones cost CPU and memory,** most likely for reserves. These are three alternating runs on an idle 32-core machine, whose cores waited 20 to 111 s
a run for real ones. No run lost a packet or a session.

| | d166386 | eb4f8ed | median |
| --- | --- | --- | --- |
| `drain-150.yaml`, seed 6113: the drain, s | 3.67, 4.01, 3.33 | 2.94, 3.40, 4.56 | no clear change |
| CPU of its hosts, s | 144, 147, 144 | 169, 168, 181 | **18% more** |
| CPU of its controllers, s | 17.2, 17.1, 17.1 | 20.6, 20.9, 23.2 | **22% more** |
| its bytes of memory a route | 166, 163, 171 | 259, 220, 242 | **46% more** |
| `scripts/bench --only table --runs 1 --seed 531`: a full table passes, s | 0.74, 0.76, 0.55 | 0.96, 0.98, 0.85 | **30% more**, not traced |
| its `table_vs_bird` | 0.29, 0.42, 0.31 | 0.47, 0.43, 0.48 | still within 0.5 |

**At 532df80, with nearly all the fixes,** the same runs gave these figures. The cores waited under 6 s a run, and no run lost a packet or a session.

| | d166386 | 532df80 | median |
| --- | --- | --- | --- |
| the drain, s | 2.16, 4.33, 2.90 | 2.83, 3.25, 2.78 | no clear change |
| CPU of its hosts, s | 127, 135, 131 | 169, 161, 163 | **24% more** |
| CPU of its I/O nodes, s | 66, 68, 66 | 74, 70, 72 | 8% more |
| CPU of its controllers, s | 15.2, 15.9, 15.1 | 20.8, 19.9, 19.8 | **31% more** |
| its bytes of memory a route | 159, 176, 177 | 251, 226, 265 | **43% more** |
| its delay at 99%, ms | 1.6, 1.9, 1.7 | 2.4, 2.7, 2.4 | **41% more** |
| a full table passes, s | 0.66, 1.06, 0.55 | 0.82, 0.88, 0.69 | 24% more, within the old spread |
| `table_vs_bird` | 0.35, 0.58, 0.33 | 0.53, 0.51, 0.41 | **just over its goal of 0.5** |

The rest of this page is of 2886437 and earlier commits.

## The drain

| `drain-150.yaml`, at full length | Perch | [BIRD moved by graceful restart](table-runs.md#what-an-operator-does-today) | the same, kernel routes copied first |
| --- | --- | --- | --- |
| what moves | 150 customers | one full table | the same |
| sessions reset | 0 | all | all |
| updates to the backbone | 0 | 899,000 | 899,000 |
| packets lost | 0 | for about 8 s | for 6 to 19 ms |
| longest stall, ms | 11.7, 8.7, 9.6 | | |
| the same with no drain | 6.7, 9.4, 6.9 | | |
| route delay at 99%, ms | 20, 18, 17 | | |
| longest route delay, ms | 64, 71, 71 | | |
| done after, s | 3.1, 2.5, 2.8 | 9 or more | 12 or more |

Only the first column is from the idle machine.

The extra stall is a difference of two maxima, and the machine stalls by itself for about as long, hence the negative run. The run with no drain probes 150
customers throughout, and the drain only around their moves, which favours the difference a little. The route delay at 99%
is that of the drain's worst second. BIRD passed one table in 1.78, 1.82 and 1.85 s in the same runs; against the best of its six at this commit, 1.58 s, the slowest
drain's ratio is 1.9. The journal has what [copying a table](copying-tables.md#a-second-pass) costs.

A crash's gap is the 30 ms after which a gate lets the shadow stand in. The three crashes lost 3,979, 4,075 and 6,366 packets, and recovery took 2.0, 1.8 and 2.1 s.

![The handover pause by the size of the table](runs/performance/handover.svg)

The gate holds a customer's frames for about 0.4 ms, whatever its table. These three runs were of an earlier commit, on a busy machine; the longest of their 90 pauses was 6.7 ms.

## Against the baseline

The first two columns are six alternating runs on an idle 32-core machine, at full length, with seeds 1, 2 and 3:
`build/bin/perch-lab run scenarios/drain-150.yaml --seed N --report r.json`. The third is [the drain above](#the-drain), with other seeds, and did not alternate with them.
The later commits authenticate bundles and [the baseline](baseline.md) does not. The first six passed, with no session reset, no update
to the backbone or a customer, and no packet lost, duplicated, reordered or misdelivered.

| | the baseline, 35a06df | 0c4df8e | 2886437 |
| --- | --- | --- | --- |
| packets sent, millions | 20.53, 20.35, 20.49 | 20.50, 20.62, 20.52 | 20.36, 20.29, 20.32 |
| done after, s | 4.28, 3.10, 4.08 | 4.20, 5.16, 4.35 | 3.08, 2.54, 2.80 |
| longest stall, ms | 14.4, 16.2, 27.0 | 12.9, 16.9, 10.7 | 11.7, 8.7, 9.6 |
| route delay at 99% of the whole run, ms | 9.2, 7.4, 8.2 | 8.7, 10.2, 9.7 | 9.7, 9.7, 10.2 |
| longest route delay, ms | 37.7, 23.2, 30.1 | 25.5, 28.6, 19.0 | 63.8, 70.8, 70.7 |
| packet delay, median, ms | 0.30, 0.30, 0.30 | 1.02, 1.09, 1.09 | 0.86, 0.90, 0.90 |
| packet delay at 99%, ms | 1.60, 1.41, 1.66 | 2.05, 2.30, 2.30 | 1.73, 1.73, 1.73 |
| bytes a route, both copies | 151, 143, 144 | 151, 151, 152 | 152, 149, 154 |
| CPU of the I/O nodes, s | 127, 128, 129 | 80, 85, 84 | 61, 66, 64 |
| CPU of the hosts, s | 186, 183, 183 | 155, 161, 160 | 121, 127, 129 |
| CPU of the controllers, s | 16.0, 15.9, 16.1 | 18.2, 20.0, 20.7 | 14, 14, 15 |

By the medians, 0c4df8e's I/O nodes use 34% less CPU and hosts 13% less. **Packet delay is worse**, by 0.8 ms at the median and 0.7 ms at 99%, as nodes
now [let datagrams gather](#packets), and controllers use 25% more CPU. The drain is no faster, and was slower with two seeds. In the 5.16 s run
the virtual machine's cores waited 6.4 s in all for real ones, against at most 2.5 s in the others; whether that slowed it is not known.

In those six runs the ranges of the stalls and route delays overlap, so they show no gain; a route takes up to 5% more memory. Each commit also ran its own lab, and the baseline's
[adds stalls of its own](packet-rates.md#the-stall-that-was-the-labs).

At 2886437 the drain takes about two thirds of the baseline's time, I/O nodes half its CPU and hosts 69%. As those runs were made at another time, small
differences mean nothing. Two things are clearly worse: the median packet delay is three times the baseline's, and **the longest route delay has more than doubled**. That was [the lab's doing](stalls.md): it began the load while a change to every customer was still being applied.

## Packets

| | three runs |
| --- | --- |
| `host_pps_per_core`, millions | 2.0, 2.2, 2.1 |
| the delay at 99% at that rate, ms | 7, 98, 24 |
| the lowest rate that failed, millions | 2.1, 2.3, 2.2 |
| an I/O node holds, packets/s: in bundles, millions | 2.0, 1.8, 2.0 |
| plain | 250,000, 300,000, 250,000 |
| its packets in a CPU second: in bundles, millions | 2.09, 1.83, 2.03 |
| plain | 261,000, 296,000, 254,000 |
| the bare relay in a CPU second: GB in bundles | 1.18, 1.31, 1.55 |
| datagrams | 222,000, 216,000, 239,000 |
| `io_plain_vs_relay` | 1.18, 1.37, 1.06 |
| `io_bundled_vs_relay` | 0.81, 0.64, 0.601 |
| `io_carried_vs_relay` | 1.35, 1.07, 1.00 |

The lab is not the limit: in every trial it offered the whole rate and dropped nothing itself, and three hosts held 2.5 million in the one run that tried it.

The gains of [shortcuts](shortcuts.md) and [parking](parking.md) were measured on a 32-core Xeon that other work was using too: two runs
each, in turn, and one for the last column. Before them the AMD machine's host held 1.0 million.

| the Xeon, seeds 21, 22 | 3bcd11d | b09b517 | the same, [with whole frames](../experiments/whole_frames/run) |
| --- | --- | --- | --- |
| `host_pps_per_core`, millions | 1.3, 1.2 | 2.7, 2.4 | 2.0 |
| the delay at 99% at that rate, ms | 23, 9 | 86, 26 | 172 |
| an I/O node's packets in a CPU second: in bundles, millions | 1.35, 1.34 | 2.24, 2.19 | 1.89 |
| plain | 378,000, 382,000 | 437,000, 384,000 | 421,000 |
| the bare relay: GB in bundles | 2.26, 2.31 | 1.38, 2.31 | 1.96 |
| datagrams | 502,000, 465,000 | 363,000, 482,000 | 340,000 |
| `io_plain_vs_relay` | 0.75, 0.82 | 1.20, 0.80 | 1.24 |
| `io_bundled_vs_relay` | 0.46, 0.45 | 0.75, **0.44 (missed)** | 0.74 |
| `io_carried_vs_relay` | 0.46, 0.45 | 1.25, 0.73 | 0.74 |

The relay is the unsteady part, and the ratios follow it. On the Xeon it can be twice as fast as on the AMD machine, and when it was, `io_bundled_vs_relay` missed its goal.

**A host** owns 75 customers. Five have full tables and get half the packets, to destinations drawn evenly from all their routes. A rate holds
if under 0.001% is lost and the median delay is under 5 ms, for 5 s. At the highest such rate queues come and go, hence the long tail. The host
decides on every packet, but sees only its headers.

**An I/O node's** packet counts once for its way in and out. With bundles there are two ratios, both over the relay's bytes in a CPU second:

- `io_bundled_vs_relay`, which has the goal, counts the bytes through the node's sockets. A payload does not travel to the host, so for each packet that is one
  frame and a short record of its headers. The bytes are worked out from the packets delivered and their mean sizes, not read from a counter.
- `io_carried_vs_relay` counts the frame twice, as a relay would have to move it to the host and back to carry the same traffic.

Parking raises the second and lowers the first. Perch sends and takes runs of equal datagrams in one piece (UDP GSO and GRO) and the bare `recvmmsg`/`sendmmsg` relay does not.
On the loopback such runs arrive whole; behind a real card fewer may.

![Packets delivered before and after the work on the packet path](runs/performance/rates.svg)

The plot is of what one node delivered when offered more than it could carry, queued packets included: one run each, before and after
[an earlier round of work](packet-rates.md). The last bar is all that was offered. "Before" had no authentication.

Under load nodes let datagrams gather for up to `linger_us`. With the other changes, that took an I/O node in `drain-150.yaml` from 86% of a core to 58%, and raised the median delay from 0.4 to 1.2 ms.

## A whole site on one machine

`full-site.yaml` puts 39 nodes and the lab on 32 cores. Only the I/O nodes have cores of their own. It **passes, but misses the goal of 2 ms**:
what is left of the delay's tail is mostly hosts waiting for a core. All runs are at full length, in bundles, with seeds 31, 32 and 33; the first two columns alternated.

| 2,000,000 packets/s offered | 3bcd11d | b84c59d | b09b517, `scripts/bench --only full_site` |
| --- | --- | --- | --- |
| threads in the lab | its choice | its choice | 8 |
| passes | 0 of 3 | 3 of 3 | 3 of 3 |
| packets lost | 14.2, 12.8, 7.5 million | 38,351, 0, 0 | 0, 0, 0 |
| reordered | 0, 216, 0 | 56,944, 0, 0 | 14,441, 18,032, 35,178 |
| delay, median, ms | 25, 27, 5.6 | 1.4, 1.3, 1.3 | 1.3, 1.3, 1.2 |
| delay at 99%, ms | 1,376, 1,114, 950 | 36.9, 3.2, 3.7 | 4.4, 4.4, 2.7 |
| longest stall, ms | 903, 1,455, 461 | 119, 38, 38 | 61, 70, 63 |
| 75,000 sessions up after, s | | 3.5, 3.6, 3.2 | 3.5, 3.3, 3.5 |
| busiest controller with its etcd, cores | | 0.34, 0.31, 0.31 | 0.32, 0.32, 0.34 |

No hold timer expired in the later commits' cold starts. During and just after the run that lost packets, the virtual machine's cores waited 225 s in all for real ones, against at most 52 s otherwise.
The reordering probably comes of shadows standing in: on another machine a few hosts were silent for over 30 ms as the drain began. They were [probably waiting for a core](stalls.md#the-silent-hosts-were-not-seen-again). Part of the gain is the lab's, which now has a third as many switches; see
[the journal](what-a-site-costs.md).

**With `framing: plain` the six I/O nodes hold 500,000 packets/s**, with none lost and 15 and 47 ms at 99%; 600,000 fails. That is two runs of
`scripts/bench --only full_site_plain --brief` at b09b517. An earlier one, in coarser steps, held 400,000 with 6 ms. At that rate 2 million
packets/s needs **24 I/O nodes**. This is arithmetic, and holds only for evener traffic: a customer has one gate, and this scenario's busiest would send
330,000 packets/s, which is more than one core carries in plain VXLAN.

## Small machines

`drain-150-small-machines.yaml` on 26 one-core VMs, with bundles and `--linger-us 4000`. It **passes and loses no packet, but no run met
all its goals**, and with a host killed (`drain-150-small-machines-crash.yaml`) the drain takes too long. No session was reset in any run.

| | goal | a990d8a | 0c7157b |
| --- | --- | --- | --- |
| packets lost | 0 | 0 | 0 |
| done after, s | 15 | 11.4 | **17.2** |
| median customer's longest stall, ms | within 10 of no drain (45.3, at a990d8a) | **56.7** | 53.2 |
| packets reordered (25,004 with no drain) | | 62,340 | 175,091 |
| with a host killed: done after, s | 15 | **51.5, 53.4, 21.9, 31.3** | **37.8** |
| packets that bystanders lost then | 0 | **397**, 0, **1,721**, 0 | 0 |

A third plain drain, at 5444e16 and on slower machines, lost nothing but took **34.6 s**, with a median stall of 85 ms. Both runs since copies got
longer turns (0c7157b) were slower than the one before; whether that change or the machines did it is not known.

Three of the first column's runs with a kill are of 7ef7feb, a few commits later. The five hosts that are left have no CPU to spare, and a
table then takes up to 50 s to copy. [The journal](small-machines.md) has the details, and [scale.md](scale-runs.md) larger sites.

## Memory

![Resident memory of hosts over time](runs/performance/memory.svg)

| resident MB, three runs of an earlier commit on a busy machine | before | after |
| --- | --- | --- |
| a host whose full table is withdrawn | 78, 98, 79 | 33, 35, 34 |
| a host whose full table is moved away | 79, 78, 82 | 34, 33, 33 |
| four hosts, 1,000 moves of 40 customers under churn | 178, 174, 173 | 183, 177, 178 |

While the moves go on, memory is 5 to 9% higher: 189, 183 and 183 MB at move 200, and 192, 190 and 189 at the last. So 1 to 3% stays. Whether
that levels off over many more moves was not measured.

## Repeating it

```sh
scripts/bench --only drain,drain_vs_bird --seed 501
scripts/bench --only host --seed 511
scripts/bench --only io_node --seed 521
scripts/bench --only table,fanout,bytes_per_route_copy --seed 531
scripts/bench --only idle --seed 541
scripts/bench --only crash --brief --seed 551
```

These took 21 minutes. At 2886437 the harness printed `io_bundled_vs_relay` as `io_socket_bytes_vs_relay`, and `io_carried_vs_relay` as `io_bundled_vs_relay`.
[results.json](runs/performance/results.json) has every run under the present names, and `bench/plots.py` draws the plots from [performance/](runs/performance).
