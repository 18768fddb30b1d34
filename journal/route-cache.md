# A cache of routes in the kernel

Topic: packets. The kernel's program keeps what the tries have answered in a cache of 2 MB, and loads a packet's records in three rounds. With 417 customers of 28 circuits that takes a quarter off its time, and where the tables are in the processor's cache it gains nothing. A cache of hints did worse in both.

## The problem

[The roofline](ten-million.md#the-roofline) had shown that the program waits for memory. By the samples at each instruction, a packet of that gate spent 1,400 of 1,640 ns in the program on loads:

| waiting for | ns |
| --- | --- |
| the tries of routes and PEs, and the PE's record | 520 |
| the slot, the circuit that it came by, and the customer's record | 300 |
| the group | 120 |
| the adjacencies | 170 |
| the circuit that it leaves by | 105 |
| counters | 145 |

Loads that overlap are not free. With small pages, on that machine:

| spread over | one load | 4 at once | 16 at once |
| --- | --- | --- | --- |
| 1 MB | 21 ns | 25 | 56 |
| 16 MB | 171 | 206 | 405 |
| 64 MB | 247 | 240 | 479 |

So a design must touch fewer lines, and not only touch them sooner, and its own memory must be small.

## The options

One program held several designs, changed between them every 67 ms, and timed each packet. That is the only way in which a tenth showed on a machine with a load of 35 to 90.
The traffic was the lab's, with skewed customers and prefixes. Each row is one run, in ns for a packet, of which about 50 go to the timing.

| hints (`experiments/hints`) | 417 customers of 28 circuits | 61 of 4, one with 300,000 routes |
| --- | --- | --- |
| none | 1,282 | 653 |
| a group names its exit and the exit's counters | 1,211 | 662 |
| and a line of hints for each customer | 1,171 | 707 |
| and one for each /16 | 1,154 | 777 |
| and one for each /24 in place of that, found for 77% and 92% of packets | 1,143, 1,132 | 839, 826 |

Hints leave every line to be read and every instruction to be run, and add some of their own. Where the tables are mostly in the processor's cache they only cost.

| answers, in a busier hour | 417 customers of 28 circuits |
| --- | --- |
| none | 1,787 |
| a group names its exit and the exit's counters | 1,680 |
| that, without the early loads of a branch's four lines | 1,811 |
| that, with a cache of the tries' answers, found for 81% | 1,468 |
| **and all loaded in three rounds** | 1,230 |

| not built | why |
| --- | --- |
| a flat table of all /24s, filled by the writer | 56 MB for a full table in place of 7, and a default route would repaint it. |
| a cache of the whole outcome | Every change of a circuit, an ACL, a neighbour or a lease would have to find its entries, and a second text would decide packets. It would save two lines, and no round. |
| one generation for each customer, raised by any change | A full table changes 2,500 times a second, so only its few busiest prefixes would ever be found. |

## What it gave

Against 0.2.1, in turns, on a machine with a load of 60. One gate with 417 customers of 28 circuits and 270,000 packets/s, of which a tenth were IPv6, in ns for a packet:

| | 0.2.1 | with the cache, and [a cheaper lab](lab-xdp-port.md#making-it-cheaper) | goal |
| --- | --- | --- | --- |
| the gate's program | 1,452, 1,505, 1,364 | 1,089, 894, 1,100 | |
| all of its core's work for the packet | 2,431, 2,531, 2,273 | 1,970, 1,629, 1,969 | 0.65 of 0.2.1's; **missed**, at 0.81, 0.64 and 0.87 |

The three rounds now take 400 ns. The tries still take 150, for IPv6 and for the cache's misses.

**The benchmark gains nothing.** Its customers have two circuits and one next hop each, so there is little to wait for but the full table's last branch. In ns of softirq, on the same busy machine:

| | 0.2.1 | every table cached | 0.2.1 | **as built** |
| --- | --- | --- | --- | --- |
| skewed | 467, 447, 475 | 482, 471, 464 | 468, 393, 424, 408, 443, 473 | 480, 439, 439, 435, 460, 694 |
| every prefix alike | 505, 518 | 624, 632 | 450, 575, 561, 493 | 601, 568, 610, 599 |

We had guessed that a hit would be cheap. But busy entries lie one to a line, so loading one took 96 ns, which is what a dense trie's last branch takes. A quarter of the slots changed little: 428 to 450 ns, and 584.
So a table with more routes than the cache has slots is left to its trie. Its packets still pay about 25 ns for the three rounds, and that machine's noise hides whether they pay more.
`gate_vs_linux` and `gate_vs_ovs` thus stay where they were, and miss their goals. What is left there is instructions, of which no step has over a fifth.

Such a table's packets now skip the three rounds. Three gates took the benchmark's load at once on one core, so that the machine's noise slowed all alike. In ns of softirq:

| | 0.2.1 | with the rounds | without |
| --- | --- | --- | --- |
| skewed | 682, 603, 621 | 838, 662, 670 | 779, 651, 650 |
| every prefix alike | 616, 607, 601 | 688, 665, 668 | 608, 625, 656 |

The last two also read labelled Ethernet, and end BFD. Small tables that stay in the processor's cache still pay 5 to 14%. The cache stays, as a gate with many circuits is the case that fills a core, and gains 25%.

## Why it is never wrong

An entry stands for one call of `longest_match`, and for nothing after it. Only a change to that trie can outdate it.

- The writer clears the slots of a prefix that has changed, up to 4,096 for a /12. For a shorter prefix, a new table or a new config, the customer gets a new id.
- A lane that has walked the old trie could store its answer after that. So it reserves the slot first, and stores only if the reservation stands, as with memcached's leases.
- A /24 that holds longer prefixes gets an entry which says so, and its packets walk the trie.

`tests/fib/route_cache_test.cc` has these, with lanes that race the writer. `KernelAndUserSpace` holds what the kernel has cached to the trie, under the fuzzer's changes.

**Limits.** IPv6 is not cached: a /48, an id and a value do not fit in the one word that BPF can store at once. User space had no cache at first, as it overlaps the misses of 32 packets. [It has one now](a-cheaper-gate.md).
