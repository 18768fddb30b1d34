# A cheaper gate in user space

Topic: packets. A frame in transit goes straight to the tables, and through their cache of routes. That takes a third off the gate's own code for a packet. A software pipeline lost. Half of a gate's time is the kernel's, for datagrams.

## The problem

`full-site-four-hosts` lost packets at gates that were three quarters busy ([KN121](bugs/full-site-fails-a-drain.md)). **The question for 32 cores:** where does a gate's time go among 33 hosts and 16 switches, and how much slack is left?

One gate's share fits four cores: 412 customers, 12,360 sessions, 333,000 packets/s, 1,600 route changes a second, eight hosts and twelve switches. At 3a4c58bd the gate took 0.69 to 0.80 of a core on a busy machine:

| | % |
| --- | --- |
| `sendmmsg`, with the loopback's delivery | 27 |
| the tables | 21 |
| finding and admitting the frame before that, control frames too | 13 |
| `recvmmsg` | 9 |
| writing the frame | 4 |
| waking | 4 |
| bundles from hosts, counters, reports and the rest | 22 |

## The roofline

On that machine a cache line costs 14 ns from memory and 4 to 9 from the third cache, with 32 asked for at once, whether or not they are neighbours. In small pages over 256 MB it costs 37.
The frames that stream through evict the second cache in each round, so few of a light customer's lines stay there. By the code, a packet read about 42:

| lines | before | now |
| --- | --- | --- |
| the classifier's map, the `Customer` and the `Circuit` | 12 | 1 |
| the tries of routes and PEs | 12 | 2 for a hit |
| the tables' other records, and counters | 18 | 14 |

That is 590 ns, and now 240. The kernel copies a packet twice, zeroes the page between, and the gate copies it once: 0.2 µs for 380 bytes. A datagram costs 5 to 6 µs besides, and a round sends one to each switch.

## The options

One program held several designs, changed between them every 37 ms, and timed each group of frames from its admission to its place in a bundle. In ns for a frame, in three spells of 4 s, on a machine with a load of 55 to 68:

| first run | 412 customers | and one that has 85% of the packets |
| --- | --- | --- |
| as it was | 534, 659, 559 | 398, 431, 408 |
| frames in transit go straight to the tables | 465, 538, 476 | 355, 373, 362 |
| and a software pipeline in place of groups (`experiments/pipeline`) | 498, 572, 522 | 406, 417, 403 |
| and the route cache | 427, 488, 428 | 367, 393, 373 |

| second run | | |
| --- | --- | --- |
| straight to the tables, in groups | 468, 548, 546 | 378, 409, 400 |
| the pipeline, with the cache | 415, 478, 483 | 382, 389, 390 |
| **groups of 32, with the cache** | 379, 433, 435 | 333, 347, 351 |
| groups of 16 | 380, 432, 440 | 340, 348, 350 |
| groups of 32, and one more round for each trie's slot | 379, 438, 437 | 339, 345, 351 |

- **Straight to the tables** gains 15%. The gate had checked switch, destination and plane, and the tables then checked them again. Now they alone do, as in the kernel. One line of the `Customer` says that nothing is going on there.
- **The cache** gains 20% more. [Its entry](route-cache.md) had guessed that user space needs none.
- **The pipeline lost 10%.** Each of 13 frames took another stage in each turn, so that memory would be read while others compute. But the samples lie behind the prefetches: here one that misses the TLB holds up what follows, and only a burst of them overlaps.
- **A session's segment** is recognised first, and skips what is for ARP, BFD and strangers. Asking for its records in two rounds took it from 503, 574 and 581 ns to 420, 471 and 465. The shorter path was not timed by itself.
- **Asking for all customers of a group together,** and not as each frame is parsed, took 2% off the gate. A lone prefetch had waited for the TLB.
- Huge pages for the I/O node's heap (`MALLOC_CONF=thp:always`) gained about 1%, within the noise, for a fifth more memory. Not taken.
- Not timed by themselves: huge pages for the tables' first 4 MB, which hold both caches; and three bits for each of a customer's own addresses in its filter. With one bit, 11% of packets walked a cold trie in vain.

## What is left is datagrams

Six gates in `full-site-four-hosts`, with the pipeline, took 4.6 cores:

| | cores |
| --- | --- |
| sending to 16 switches | 0.98 |
| the tables | 0.84 |
| receiving | 0.49 |
| sending to 33 hosts and 5 gates, which wakes them | 0.43 |
| parsing, and writing frames | 0.42 |
| what hosts send: segments and tables | 0.32 |
| control frames from outside | 0.31 |
| waking, counters, reports and the rest | 0.8 |

We had guessed that cheaper packets would show in a gate's CPU time. They hardly do: a gate that has time to spare makes more rounds, until it answers each of the lab's 32,000 bundles a second with one of its own.
So **three quarters busy did not mean a quarter of slack,** and only waiting saves datagrams. With `linger_us` changed for the I/O nodes alone, one run each:

| `linger_us` | one gate's share: cores | typical delay, ms | the full site: I/O nodes' CPU, s | delay, typical; at 99%, ms |
| --- | --- | --- | --- | --- |
| 300, at 3a4c58bd | 0.63 | 0.38 | | |
| **300** | 0.57 | 0.37 | 211, with 7% stolen | 0.51; 2.4 |
| 600 | 0.50 | 0.58 | | |
| 1,000 | 0.50 | 0.90 | 184, with 4% stolen | 1.02; 4.1 |
| 2,000 | 0.43 | 1.34 | | |

The goal, 0.6 of 0.2.1's CPU time, would take about 2,000, and three times the delay. That frees no capacity, as a gate that is behind has long rounds anyway. So the default stays, and **the goal is missed.**
Nor did we give the I/O node a second thread: the scenarios give it one core.

## Beyond its capacity a gate loses too much

Two of the first three full-size runs lost packets at a gate that had no stall, fell behind for 80 ms, and then stayed overloaded for 1.6 s. Its heaviest customers got nothing through, as queueing their frames took all its time.
A gate [now catches up in order first](bugs/drain-of-a-gate-overloads-the-others.md). With one gate's share, stopped for 60% of the time during 1.6 s, in which it is offered 533,000 packets:

| lost, with two seeds, on a machine with a load of up to 96 | |
| --- | --- |
| 3a4c58bd | 513,000; 376,000 |
| deacd42c, with cheaper packets | 668,000; 609,000 |
| 88bf8d86, which catches up in order for 100 ms | 15,000; 387,000 |

So cheaper packets alone made this no better, and perhaps worse. Once it queues, a third of the gate's time goes to queueing frames and taking them out, and most of them have then waited too long.
**[Built since](dropping-as-it-is-read.md):** queue nothing that goes by its table, and drop what is over a fair rate as it is read, as the kernel does. That should cost little, but absorbs no burst beyond what the socket holds.

## Standard VXLAN

One run each with these changes, and 7 to 8% of the CPU time stolen. `full-site-plain` lost 30% (seed 87003), and `ten-million` 29% (seed 87004). No I/O node had time to spare. In the first, of an I/O node's core:

| | % |
| --- | --- |
| the receive queue, which needs about 40 | 27 |
| sending segments, each a datagram that crosses the veth and is delivered to the lab | 24 |
| sending to hosts | 12 |
| receiving | 8 |
| the rest of the thread | 20 |

One route change is up to 28 segments and as many ACKs, so a gate has about 45,000 a second each way. Perch's own code has under a tenth of the core for them, so the kernel's socket is what must go: AF_XDP is untried for segments alone.
Moving their delivery to the lab's cores (RPS) **lost**: with one gate's share the thread took 0.43, 0.38, 0.38 and 0.36 of a core without, and 0.43, 0.50, 0.45 and 0.40 with it, in turns.

At 509772a8, with seed 88105 and 5% stolen, `full-site-plain` lost 27% and reset no session. **But its drain took 84 s, for 11, and a route 103 s.** That was not traced. Terms had come to be paced by the gates in between.

The thread that watches the queues took 4.9 and 4.3% of that core, for three files of /proc a hundred times a second. It now keeps them open and parses them without streams, and takes 2.2 and 2.7%.
