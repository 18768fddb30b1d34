# A cheaper gate in user space

Topic: packets. A frame in transit goes straight to the tables, and through their cache of routes. That takes a third off the gate's own code for a packet. A software pipeline lost. Half of a gate's time is the kernel's, for datagrams.

## The problem

`full-site-four-hosts` lost packets at gates that were three quarters busy ([KN121](bug-full-site-fails-a-drain.md)). **The question for 32 cores:** where does a gate's time go among 33 hosts and 16 switches, and how much slack is left?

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
- Not timed by themselves: huge pages for the tables' first 4 MB, which hold both caches; and three bits for each of a customer's own addresses in its filter. With one bit, 11% of packets walked a cold trie in vain.
