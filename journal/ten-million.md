# What bounds a site in XDP

Topic: packets. The lab now offers 10 million packets a second, and a site delivers 8.7 million of them. `ten-million` and `full-site-plain` still fail, because their I/O nodes' cores are full.

## What was changed

| | |
| --- | --- |
| A gate reads only the counters of customers and lanes that have counted. | It had read all of them twice a second, its standbys' too. That took 10 ms with one lane, and a kernel gate has 33 here. |
| [The kernel takes a busy customer at once](bug-busy-customer-stays-in-user-space.md) | |
| The lab's data packets skip the batch, and a card's slot takes two cache lines in place of three or four. | Sorting the batch was a twentieth of a shard's time. |
| A shard with a busy customer has **lanes**: threads that share its load, each with its own ledger. | One thread reached 1.36 million packets/s, with a flat profile, so tuning could not give 3.3. Lanes run while the rest of the shard waits, so the model needs no lock. |

Their gains were measured only together.

## The runs

Alternately, on an idle machine with 32 cores and Linux 6.18. In millions of packets a second:

| | d4081b71, before all but the first | 1dbe1127 |
| --- | --- | --- |
| `ten-million`, delivered of 10.0 | 7.35 | 8.67 |
| `full-site-plain`, delivered of offered, seeds 4311 to 4313 | 0.87 of 1.43, 1.71 of 2.0, 0.97 of 1.48 | 0.35 of 1.26, 0.29 of 0.73, 1.04 of 1.54 |
| its packets at a wrong exit, whose evidence was not read | 1, 0, 0 | 10, 163, 0 |

So `full-site-plain` got worse, and we do not know which commit did that.

**`ten-million`.** A packet takes a receive queue's core about 1 µs, of which half is the gate's program and half the veth and the lab's. With one I/O node drained, nine cores are left.

**`full-site-plain`.** An I/O node has one core. In a profile of the first seconds all six were full: half with the queue, and half with the process, for which each BGP segment is a datagram of its own.
The lab's eight shards were full too. Sessions then expire, and their tables are sent again through the same cores, so it does not recover. In that state half of an I/O node's time is sending those datagrams,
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
