# The gate's forwarding tables

Topic: packets. A gate keeps its customers' tables in one flat block of memory, in tries that store each prefix once, and one text decides a packet by them in the kernel and in user space.

## The problem

Every packet visited a host. That cost a millisecond, bound a customer to one core, and made a host's stall a customer's. A spike showed that a gate with a copy
of the table forwards 15 times as much in XDP. It had IPv4 alone, fixed sizes, and no outbound ACL, known PEs or lookup for packets from the backbone.
`src/fib/README.md` describes what was built from it.

All figures here are from four cores of a machine that was shared with other builds and tests. Runs differed by a fifth, so trust only the larger ratios.

## The trie

| design | |
| --- | --- |
| A cache of destinations, or the kernel's LPM map | Measured in the spike: 0.42 and 0.43 million packets in a CPU second when every prefix is alike, against 2.48 for a whole table. |
| The spike's: prefixes pushed to the leaves, with runs compressed | 6 bytes a route, and a full table in 34 ms. But a default route repaints the table for 64 ms, and so does any short prefix in part. It also forgets which prefixes it was given, so it can neither sweep an overlay nor find the next shorter match, which a packet from the backbone needs. |
| **Each prefix once, in the node of its last byte, with single paths compressed** | Below. A change copies one node, whatever its length. |

| table, from the Internet's prefixes | bytes a route | ns to add a route, two runs |
| --- | --- | --- |
| 900,000 of IPv4, sorted | 7.5 | 105, 117 |
| the same in no order | 7.5 | 286, 268 |
| 20,000 of them | 44 | 285, 341 |
| 500 of them, with the customer's other records | 72 | 515, 633 |
| 170,000 of IPv6 | 23 | 177, 235 |
| 500 of them | 82 | 343, 620 |

So a full table takes three times as long to build as in the spike, but it comes in updates of a few hundred routes, between which packets flow.
The same trie holds neighbours, PEs, switches and the sandbox's own addresses. That spared a hash table which could be read while it grows, and whose probes the verifier would accept.

## Waiting for readers

The spike waited for running programs by a real-time thread that visited every core (0.4 ms), or by `membarrier` (31 ms). Now each CPU has a sequence number that is odd during a packet.
That costs a packet one atomic addition on a cache line of its own, needs no privilege, and takes the writer microseconds.

## Changing paths

A customer changes to its table while its earlier packets are still at the host. Waiting for those needs a timer, as the host may be dead. But the gate has them [parked](parking.md), so it takes them back and
forwards them itself, first. The host's late answers find nothing.

The kernel joins in at the end of a round that has emptied the socket. A frame that reaches the socket during that one round can still be overtaken, and so can those that wait there after a stall of the I/O node
that outlasted its lease. Having the kernel wait for a round in which nothing came would never let it take a busy customer, so we accepted that.

## What the gate does not forward

| | |
| --- | --- |
| Punt all that is refused, as the spike did | A flood that an ACL denies would land on the host. |
| Make ICMP errors at the gate | A second copy of `answers.cc`, under the verifier. |
| **Punt more than the sandbox would answer, and drop and count the rest** | Each packet is counted in one place, and traceroute behaves as before. |

A packet that must be fragmented has paid the gate's policer before it is punted, so the two paths share one rate.

`tests/fib/differential.h` gives random packets to both paths while routes, neighbours and the config change. In 10,000 seeds it found one difference, which we kept:
a packet whose flow the gate cannot read is charged to the policer before the ACL that denies it. Of four faults planted in the fast path it caught each within five seeds.

## Speed in user space

`fib_bench`, in ns for a packet, of which about 15 go to making it. Two runs:

| | in groups of 32 | one at a time |
| --- | --- | --- |
| one small table | 121, 133 | |
| one full table, every prefix alike | 162, 217 | 418, 499 |
| 150 customers of 20,000 routes | 229, 245 | 1,167, 673 |

One I/O node in `perch-lab`, with 100 customers of 30 sessions and IMIX, in alternating runs:

| | thousand packets in a CPU second of the I/O node | median delay, ms |
| --- | --- | --- |
| bundles at 600,000/s, by the host | 539, 717, 864; the first two lost packets | 28.7, 7.2, 6.4 |
| **by the table** | 857, 1,014, 1,099 | 0.58, 0.54, 0.54 |
| plain VXLAN at 150,000/s, by the host | 224, 195, 197; the second lost packets | 3.7, 19.5, 5.1 |
| **by the table** | 180, 180, 215 | 0.9, 1.2, 1.7 |
| the same, with each datagram decided alone | 167, 160, 167 | 2.3, 1.7, 2.0 |
| the same, with `linger_us: 1` on every node | 173, 171, 176 | 1.4, 6.1, 1.3 |

With plain VXLAN the table saves the I/O node no CPU. The kernel's sockets take nearly all of it: `udp_relay`, which only reads and sends, reached 144,000 and 166,000 on the same cores, though its batches were not full.
That is why the text also runs in the kernel.

The [16 source ports](outer-headers.md#source-ports) had broken up the runs of equal datagrams that pass through the kernel as one. A batch is now sorted by size, as far as each flow's order allows.
That does nothing while batches are small, and raises the most that a gate carries:

| thousand packets in a CPU second | **sorted** | in order of arrival |
| --- | --- | --- |
| offered 150,000/s | 180, 180, 215 | 199, 174, 176 |
| offered up to 250,000/s, with 4 sessions a customer | 292, 229, 184, 297; two runs lost packets | 209, 147, 137, 153; all did |

A ping through the user-space gate takes 87, 105 and 101 µs, against 51, 51 and 49 through Linux. It took 94, 116 and 123 while the I/O node still lingered after a round with one datagram.

## Wrong guesses

- **That the route lookup would be the cost.** On a circuit with several switches, finding the switch and checking that the sender had not moved took 43% of the samples in `decide_batch`, more than all route lookups.
  Prefetching the roots of those two tries did not help. A circuit's first cache line now names its two usual senders. With a filter of the sandbox's own addresses, which came meanwhile,
  that took the function from 24% of an I/O node's samples to 14%, in one run each.
- **That the fuzzer had covered the refusals.** At its low rate every one was punted, so six reasons were never compared. Its test now requires every outcome to have occurred.
