# The lab's port for XDP

Topic: testing. Under `port: xdp` the lab's data packets cross a veth as XDP frames that go round, and the same ledger as before checks every one of them.

**Problem.** Through sockets a shard sends and checks about 60,000 plain VXLAN packets a second. Ten million would take more cores than there are.
A veth also copies each socket buffer before an XDP program sees it, so a gate would be measured at a fraction of its speed.

| option | |
| --- | --- |
| make and check packets in the kernel | Not built. That would be a second, weaker checker: it would know nothing of routes that change, of stalls or of late frames. |
| `BPF_PROG_TEST_RUN` with live frames | Written first. The machine at hand refuses that mode, even to root, so it was dropped unmeasured. |
| AF_XDP at the switch's end | `experiments/first_attempts` tried it: under 200,000 packets/s through one gate. |
| **frames that go round** | A queue's thread sends up to 22 blank datagrams. The program at the switch's end files each frame that comes back, and makes the next packet out of it. |

Only a packet's first 120 bytes pass between shard and kernel, in rings. The program sees that the rest is zeros, and hands anything else to the socket.

The gate's program could have run in the shards' own calls, which is simpler. But a gate would then have had every core of the machine, and no cost. So each
receive queue has a thread on one of the node's `io_cores`, and that time counts in `cpu_s.io`. These frames pass no firewall, so the card drops what a partition or a loss would.

**Two changes to the checker.** Flows take different queues, so with plain VXLAN `packets_reordered` counts within a flow. The lab draws its destinations at random, so
a flow seldom has two packets under way, and at low rates that check sees little. Bundles keep the stricter one. And a switch learns a gate by when a frame
arrived, since rings and sockets are read in no common order.

**Cost.** At 800,000 packets/s on four cores of a shared machine, none was lost. A packet took about 1.0 µs of the queue's thread, of which the gate's program had 0.4,
and 0.85 µs of its shard. Ten million a second thus need about 19 idle cores.

**Ten million has not been shown.** `ten-million.yaml` was played once, on a machine with a load above 100, and collapsed. The lab offered 1.4 million a second, its shards
were up to 1.1 s late, 47 million packets found the cards' queues full, and 201 sessions were reset. Fifteen packets followed routes that had been withdrawn 6 to 8 s
before, of which no peer had heard. A packet that the gate does not send back costs a new blank frame, so overload in the lab feeds itself. [Later runs](ten-million.md) are in their own entry, as are [those fifteen](bugs/lab-convicts-unread-changes.md).

## Making it cheaper

On a busy machine, in ns for a packet. The gate's program, which none of these changes, shows how the machine's speed varied.

| | before | after |
| --- | --- | --- |
| The card's program copies a head as two blocks that overlap, and moves a frame's tail once. The gate's program took 1,139 and 942. | 217 | 133 |
| Blank frames at a full queue: the kernel's work with 8, and with 16 and 32. The gate's program took 420, and 539 and 421. | 577 | 487, 429 |
| A shard fetches the customers of 16 packets together, and a ledger fetches what it will soon close. With 417 customers; the gate's program took 942 and 1,148. | 1,907 | 1,429 |

Each is one run. A blank frame and a round of the kernel's cost about 1.8 µs each, so a batch now has the square root of its packets in blanks. A queue also waits 500 µs between batches, for 250, which was not timed by itself.
Together they left a shard 0.68, 0.95 and 0.80 of its time in 0.2.1. `tests/lab/card_test.cc` shows that the program still sees every byte.

| not built | why |
| --- | --- |
| one reading of the clock for each round | It saves 27 ns, but a stall within a round would be hidden from that round's packets. |
| the switch's end of the veth on other cores | Every frame would cross between cores twice, and `ten-million` has too few to spare. |
| calling the gate's program from the lab's | It would no longer be the node's own hook that is tested. |

## Limits

Packets are stamped in bursts,
so delays are some hundred microseconds too long. Control traffic has its own way through the veth, and does not wait in a full queue as it would in a card.
