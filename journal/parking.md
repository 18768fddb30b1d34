# Payloads stay at the gate

Topic: packets. A gate keeps the payload and sends its host the headers. A host that needs more has the frames sent again, in order.

This was [removed later](hosts-take-whole-frames.md).

**Problem.** On one-core VMs an I/O node at 125,000 packets/s of 128 bytes moved 360 Mbit/s each way, and the machine's
own networking took 85% of the core against Perch's 15%. Bytes were the cost, and half of them only went to a host and
came back unread. On one large machine a host [just reached](shortcuts.md) 2 million packets/s, with 37% of its time in
the kernel, seals and copying.

**Chosen.** The gate *parks* the frame in its own memory, and sends the host only the *head*: the headers up to and
including the TCP or UDP ports. The host sends back new headers. src/io/datapath/parking.h (of 0.2.1) has the rules.

| bytes between nodes for a packet, each way; arithmetic | whole | parked |
| --- | --- | --- |
| 128 bytes | 175 | 72 |
| IMIX | 401 | 72 |

| IMIX on one machine | whole, one run | parked, two runs |
| --- | --- | --- |
| a host holds, packets/s | 2,000,000 | 2,700,000, 2,400,000 |
| an I/O node's packets in a CPU second | 1,890,000 | 2,240,000, 2,190,000 |

`experiments/whole_frames/run` holds a site at whole frames. A gate's bytes in all fall by 30% at 128 bytes, as those
toward the switches stay. What that buys on the VMs was not measured here.

## When the host needs all of it

An ICMP error quotes the packet, an echo is answered, a fragment is cut, and a packet for an unresolved neighbour is
kept. These were argued, not built:

| | why not |
| --- | --- |
| make do with the head | ICMPv6 must quote as much as fits (RFC 4443, 2.4), and the rest cannot be done at all |
| the gate foresees which packets those are | it would need the routes, the MTUs and the neighbours |
| the host asks for that one frame | later packets of its flow overtake it, for good if the flow needs fragmenting |
| **the host refuses that frame and all behind it, and the gate sends them again** | costs a round trip's worth of one customer's packets |

We call that a *recall*. Recalled frames join the front of the queue in which frames wait for a handover or a congested
host, so those cases needed no code of their own. The host also refuses all the heads that were already on their way
behind that one, so that it counts and polices no packet twice.

## What it costs

- A recalled packet, and those behind it, take one more round trip. So does a ping from the backbone.
- Packets with IPv4 options, most IPv6 extension headers, or a UDP checksum on their tunnel are always recalled. A
  customer with a steady stream of those, or of packets that are dropped, travels whole for up to 2.6 s at a time, and
  gains nothing.
- Up to 64 MB at a gate. With that full, or with 16,384 frames of one customer parked, its frames travel whole for
  250 ms. At first they did so at once, and overtook any parked frame that was then refused: 16,383 reordered packets in
  the simulated test. Now they wait for the last head's answer, for 50 ms at most.
- A format. Below 3, or with `newest_format: 2` on a node that has customers, nothing is parked.

A gate could now send a stand-in the frames that a dead owner never answered, and a crash would lose no packet. That was
[built later](reclaiming.md), and frames that are sent whole now stay parked too.

## Wrong guesses

- **That recalls would be rare.** With routes churning, now and then a packet meets a withdrawn one. At first the time
  for which a customer travels whole doubled if recalls came within a second of each other, and the host's profile
  showed that much still did: 20% was the kernel. With 50 ms it was 12%, in a later run at a higher rate.
- **That parking would be the way to 2 million.** It was held in reserve for that, and the host got there without it.
  The VMs were the reason.
