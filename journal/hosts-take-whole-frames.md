# Hosts take whole frames, and nobody stands in for them

Topic: packets. `Express`, reserves, stand-ins, heads and parking are gone, since every gate has a table. Under `forwarding: host`, a host's crash now loses 30 ms of packets.

## The problem

Five mechanisms served packets that go by a host: [shortcuts](shortcuts.md), [heads and parking](parking.md), [reclaiming](reclaiming.md) with stand-ins, and [reserves](reserves-without-a-table.md).
[Each was kept](parking-stays.md) because a gate might have no table. [Now each has one](every-customer-has-a-table.md), and every change to hosts still had to keep them right.

What is left: the gate sends the whole frame, and fences the answer. It keeps data frames back during a handover, and while it doubts the owner. A host still answers
the heads of a gate of 0.2.1 (`host/head_answerer.h`), and ignores its calls to stand in: once promoted, it [asks for those frames again](bugs/earlier-gate-loses-packets-at-a-promotion.md).

## What it costs

One of three hosts was killed, with 100 customers and 50,000 packets a second of IMIX. The runs alternated, on a shared and busy machine.

| | 0.2.1 | now |
| --- | --- | --- |
| packets lost under `forwarding: host` | 0, 0, 0 | 1,178, 1,070, 1,182, in a gap of 30 ms |
| the longest stall there, ms | 45, 48, 49 | 39, 35, 36 |
| packets lost by default, one run | 0 | 0 |
| bytes that a packet adds between gate and host, both ways together, with headers | 175 | 700 |
| hosts' CPU in those runs, s | 4.5, 4.4, 4.5 | 4.8, 4.9, 4.9 |

The bytes are those on the loopback device, less those of the default run. A host's highest rate could not be measured: at 400,000 packets a second both builds lost none, and at 800,000 the I/O nodes of both
were short of CPU. [The figure without shortcuts](shortcuts.md) was 1.0 million, against 1.7. At 400,000, with nodes that were often late, a tenth of the packets were reordered, and none before:
the table takes over while the owner still has earlier packets.

By default only punted packets are at stake: those on their way to a host that crashes, and those that wait there for a neighbour.

Customers with long ACLs had a window each at the host. Now their work counts only against the link's window, so a light customer waits its turn beside them.

## What went wrong

- **A gate's stall lost packets.** Under `forwarding: host`, 20 of 60 seeds of `gate_stall` and `stalls` failed. The gate woke, and sent its socket's frames to an owner that was just giving it up. Parking had
  hidden that. Now a gate that has stalled sends data only once the owner has answered it again, and 160 of 160 passed.
- **`long_stall` fails under `forwarding: host`,** in 16 of 80 seeds. In the eight that were read, the owner stalled for so long that it was replaced, and lost its 30 ms. That is the cost above. The default passes.

`experiments/parking` has the old path.
