# What bounds a site in XDP

Topic: packets. `ten-million` and `full-site-plain` fail because their I/O nodes' cores are full, and the gate's program waits for memory. `full-site-plain` needs about 1.4 cores for each I/O node, and gives it one.

## The verdict

`full-site-plain`'s packets at a wrong exit were [the lab's error](bugs/lab-convicts-an-expired-session.md), and its collapse [is mended](bugs/data-starves-a-gates-bgp.md). It still loses packets, by this sum for one I/O node on a machine with slow memory:

| | cores |
| --- | --- |
| 45,000 segments a second each way | 0.56 |
| 333,000 packets a second, at 2.1 to 2.9 µs | 0.7 to 1.0 |

With tables of at most 60,000 routes it lost 61% with one core for each I/O node, and 9% with two queues and no pinning, when the whole machine was full. Neither run reset a session under load.
[The large site](large-site.md) has its own entry. `ten-million` was not played again. The next four sections are from an earlier, faster machine.

## What was changed

| | |
| --- | --- |
| A gate reads only the counters of customers and lanes that have counted. | It had read all of them twice a second, its standbys' too. That took 10 ms with one lane, and a kernel gate has 33 here. |
| [The kernel takes a busy customer at once](bugs/busy-customer-stays-in-user-space.md) | |
| The lab's data packets skip the batch, and a card's slot takes two cache lines in place of three or four. | Sorting the batch was a twentieth of a shard's time. |
| A shard with a busy customer has **lanes**: threads that share its load, each with its own ledger. | One thread reached 1.36 million packets/s, with a flat profile, so tuning could not give 3.3. Lanes run while the rest of the shard waits, so the model needs no lock. |

Their gains were measured only together.

## The runs

Alternately, on an idle machine with 32 cores and Linux 6.18. In millions of packets a second:

| | d4081b71, before all but the first | 1dbe1127 |
| --- | --- | --- |
| `ten-million`, delivered of 10.0 | 7.35 | 8.67 |
| `full-site-plain`, delivered of offered, seeds 4311 to 4313 | 0.87 of 1.43, 1.71 of 2.0, 0.97 of 1.48 | 0.35 of 1.26, 0.29 of 0.73, 1.04 of 1.54 |
| its packets at a wrong exit | 1, 0, 0 | 10, 163, 0 |

So `full-site-plain` got worse, and we do not know which commit did that.

**`ten-million`.** A packet takes a receive queue's core about 1 µs, of which half is the gate's program and half the veth and the lab's. With one I/O node drained, nine cores are left.

**`full-site-plain`.** An I/O node has one core. In a profile of the first seconds all six were full: half with the queue, and half with the process, for which each BGP segment is a datagram of its own.
The lab's eight shards were full too. Sessions then expire, and their tables are sent again through the same cores, so it did not recover. In that state half of an I/O node's time is sending those datagrams,
and the hosts' is BGP and its replay, not forwarding. `full-site`'s bundles had hidden that cost.

**One customer.** Five lanes offered 2.7 of 3.3 million packets/s, on a shared machine. Its gate moved twice, and 3,847 of 33.7 million packets were lost, some away from any move. That was not traced.

**Tags and both rates** left 0.92, 0.92 and 0.91 of a plain circuit's speed with skewed customers, and 0.97 and 0.99 with every prefix alike.

## The gate's program

In the benchmark's first run to its end, on a shared machine, a packet took 925 ns of softirq, against the mirror's 85 and the spike's 310. So all four `gate_*` keys [miss their goals](../docs/performance.md#packets-in-the-kernel).
Linux too was nearly twice as slow as beside the spike.

The program waits for memory. Ten loads have over half of the samples, and the trie's branches a quarter. A packet follows about ten records, each named by the last. XDP cannot overlap one packet's misses with the next one's,
as user space does, and a mapped BPF array has only small pages. A layout with fewer steps is what is left to try.

| tried, in turns on a busy machine | ns of softirq, as it is | changed |
| --- | --- | --- |
| load the tops of the route and PE tries as soon as the customer is known | 1,101, 713 | 1,103, 792 |
| no early loads of a branch's cache lines | 914, 805, 666, 621 | 1,340, 666, 745, 546 |

Neither stands out from the noise, and neither was kept. The benchmark also charges the gate for its process and two hosts, which took 0.26 to 0.36 of a core for 512 customers and 2,500 route changes a second.

## Bytes a route

The lab measures them at time 0, when the last first feeds have only just ended. In a fifth of `drain-150` that gave 240, and about 195 three seconds later. Each copy of a full table held 33 MB more meanwhile.
An IPv4 prefix now takes 9 bytes in the feed's index, in place of 24, which gave 228 and 233. A heap profile shows 15 MB left there, and 16 MB in another trie that ends with the feed.
Having jemalloc return pages after 0.2 s gave 229 by itself, and was not kept.

## The roofline

On the second machine, with Linux 7.3, one dependent load takes:

| lines | spread over | small pages | huge pages |
| --- | --- | --- | --- |
| 4,096 | 256 kB | 6 ns | 7 |
| 4,096 | 64 MB | 70 | 43 |
| 32,768 | 2 MB | 166 | 189 |
| 32,768 | 66 MB | 341 | 229 |
| 500,000 | 153 MB | 431 | 252 |

A gate with 417 customers of 28 circuits takes 2.1 µs a packet when the machine is idle, and 2.9 when it is not. The gate's program has 62% of that, and its loads 53%:

| waiting for | share of a packet's time |
| --- | --- |
| the tries' nodes | 21% |
| the circuit that it came by, and its slot in the cache | 5% |
| the group | 5% |
| the adjacency | 6% |
| the circuit that it leaves by, and its counters | 7% |
| the customer's record, and others | 9% |

The names are inferred from the order of the hot addresses. That is four or five misses, one after another. With none, a packet would take about 1.0 µs, of which 0.8 is the veth's and the lab's.
So a layout with one miss could at most make the gate 1.7 times as fast here. We expect the same bound for `gate_vs_linux`, `gate_vs_ovs` and `gate_vs_mirror`, which were not measured again for this entry.

| tried, in turns on a busy machine | as it was | changed | |
| --- | --- | --- | --- |
| Each small table in pages of its own, to spare misses of the TLB (`experiments/own_pages`). Cores for 250,000 packets/s: | 0.74, 0.78 | 0.77, 0.71 | Within the noise, and not kept. The tries' share did not change at all. |
| One blank frame for each batch of the lab's card, in place of four | 0.62 | 0.69 | The kernel's rounds cost more than the frames. The card now has up to 8, for 16, and waits 250 µs, for 100. That gain too is within the noise. |

## With the route cache

A cache of hints lost to [a cache of the tries' answers](route-cache.md). Do the two scenarios pass with that? Only 32 quiet cores could say. One run each, on two starts of such a machine:

| | 0.2.1 | the cache | and [the card's batches mended](bugs/lab-throttles-a-busy-shard.md) |
| --- | --- | --- | --- |
| `ten-million`, lost, seed 82101 | 32% | 39% | |
| `ten-million`, lost, seed 82104 | 16% | | 14% |
| its queues' time for a packet, about | 1.3 µs | | 1.1 µs |
| `full-site-plain`, lost, seed 82102 | | 53% | not played |

`ten-million` needs under 0.9 µs once a node is drained. Of the 1.1, the gate's program has 0.47 and the veth and the lab the rest. Its 201 customers have few circuits, so the cache gained it nothing.

In `full-site-plain` the I/O nodes' processes had 48 to 66% of their cores, and the queues 30 to 41%. That run was before hosts ran by ticks.

In `busy-gates-patched` (seed 82103), four gates in user space took 76 to 90% of a core each for about 550,000 bundled packets/s, and 5% of all packets were lost. The profile is flat: the tables have 14%,
the kernel's copies and its zeroing of pages 13%, and nothing else over 5%.
