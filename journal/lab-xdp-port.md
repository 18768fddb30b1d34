# The lab's port for XDP

Topic: testing. Under `port: xdp` the lab's data packets cross a veth as XDP frames that go round, and the same ledger as before checks every one of them.

**Problem.** Through sockets a shard sends and checks about 60,000 plain VXLAN packets a second. Ten million would take more cores than there are.
A veth also copies each socket buffer before an XDP program sees it, so a gate would be measured at a fraction of its speed.

| option | |
| --- | --- |
| make and check packets in the kernel | Not built. That would be a second, weaker checker: it would know nothing of routes that change, of stalls or of late frames. |
| `BPF_PROG_TEST_RUN` with live frames | Written first. The machine at hand refuses that mode, even to root, so it was dropped unmeasured. |
| AF_XDP at the switch's end | `experiments/first_attempts` tried it: under 200,000 packets/s through one gate. |
| **frames that go round** | A queue's thread sends up to 8 blank datagrams. The program at the switch's end files each frame that comes back, and makes the next packet out of it. |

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
before, of which no peer had heard. A packet that the gate does not send back costs a new blank frame, so overload in the lab feeds itself. [Later runs](ten-million.md) are in their own entry, as are [those fifteen](bug-lab-convicts-unread-changes.md).

**Limits.** Packets are stamped in bursts,
so delays are some hundred microseconds too long. Control traffic has its own way through the veth, and does not wait in a full queue as it would in a card.
