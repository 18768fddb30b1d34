# What bounds the large site on one machine

Topic: runs. `large-site.yaml` fails on 32 virtual cores: its sessions alone take half of them, and its packets would take about 40 more. A quarter of it is patched by rack with no reset.

All runs were on one virtual machine with Linux 7.3, whose memory is slow: [a miss of the second cache takes 170 to 430 ns](ten-million.md#the-roofline). Each is one run, with seed 5002.
The scenario's file was not changed. Its smaller forms were scratch copies.

## The runs

| site | code | packets/s | |
| --- | --- | --- | --- |
| whole | c0158eb2 | | It never reached time 0. The gates' threads fell behind, BFD failed after 22 s, and 39,608 sessions had ended after a minute. |
| whole, with `--linger-us 1900` | c0158eb2 | | All 40,872 sessions were up after 28 s. It was stopped with 48 of 68 million routes to go, at 0.4 million a second. |
| the same, with 200,000 routes for 1.4 million | c0158eb2 | 1 million | Time 0 came after 51 s, and nothing was lost for 15 s. Four seconds into the patch BFD failed, and the site had not recovered 90 s later: 51,820 resets. |
| 50,000 routes for 1.4 million, and the usual linger | [with cheaper control traffic](bugs/data-starves-a-gates-bgp.md) | 1 million | Time 0 came after 46 s, with 119 resets on the way. It collapsed 7 s later. |
| a quarter of the customers, and 200,000 routes | the same | 0.87 million, all that the lab offered | See below. |

The last two had the lab's shards at a higher priority than the hosts. That was a wrong guess, made because starved shards had looked like dead switches in the third run. It starved hosts instead, and one such host began the fourth run's collapse. It was undone.
**No form has been played on an idle machine since.** Beside a load of 100, with seed 40219, the whole site again lost BFD and never reached time 0.

| the quarter | measured | limit |
| --- | --- | --- |
| resets; unexplained updates; wrong routes; misdelivered packets; lost config | 0 | 0 |
| patching all five racks | 58 s | 120 |
| packets lost in that | 7,162 | 0 |
| its longest stall; that of losing a rack in a drain | 232 ms; 770 ms | 20; 500 |
| median delay | 1,344 µs | 200 |

The losses of the patch came in bursts of a few milliseconds, also to customers that were not moving, and the lab counted 20,498 drops of its own. We suspect the veth: a datagram that hashed to a card's queue drew that card's frames to its sender's core.
Each CPU now has its own queue. That was not confirmed by another run.

## Where the cores go

In the third run, before the patch, at about 0.8 million packets/s:

| | cores | |
| --- | --- | --- |
| 15 hosts | 8.7 | BFD, keepalives and their replay. The profile is flat: no function has over 3%. |
| the I/O nodes' threads | 2.7 | Each relays 25,000 to 30,000 datagrams a second each way. |
| controllers and etcd | 1.4 | |
| the cards' queues | 3.6 | With so few packets a queue, much is the cost of a batch. A busy queue takes 2.1 to 2.9 µs a packet. |
| the lab's shards | 4.7 | A packet takes about 1.5 µs. |

So there are three bounds.

1. **The machine.** Ten million packets/s need 21 to 29 cores at the gates and 15 in the lab, beside about 16 for the sessions. The scenario gives the gates 15 cores, and 9 at its worst moment.
2. **An I/O node has one thread for control traffic,** however many cores it has. At 0.53 of a core each, three nodes that do the work of five would be at 0.9. Beyond that lies [G503](bugs/gate-too-slow-for-bgp.md).
3. **A border's host is full** while a rack is drained, and BFD of its other customers failed first. One of its rounds took 238 ms of CPU time, which was not traced.

No rate was found at which the whole site passes, since the sessions and not the packets bound it here.

## What 35 million packets/s would need

By arithmetic, for five racks of which two may be out, and queues that are at most 75% busy:

| a packet takes | packets/s a core | cores forwarding | in all five racks |
| --- | --- | --- | --- |
| 2.1 µs: here, with the veth and the lab's program | 480,000 | 74 | 164 |
| 1.3 µs: here, the gate's program alone | 770,000 | 46 | 102 |
| 1.0 µs: `ten-million` on an earlier machine, with 201 customers | 1,000,000 | 35 | 78 |

Each I/O node needs one more core for its thread, and ten nodes would keep that under half full. Hosts do not grow with the packets.
