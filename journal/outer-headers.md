# What the outer headers say

Topic: packets. Tunnels copy the traffic class outward and congestion marks inward, and plain VXLAN uses 16 source ports, which costs a gate a sixth to a third of its rate.

## The problem

Captures beside Linux switches showed three faults. A congestion mark on an outer header was erased, so senders never slowed down. BGP, BFD and voice crossed the underlay as best effort.
And all that a gate sent to one switch was a single UDP flow, bound to one member of a bonded link and one receive queue.

## Class and congestion

Both tunnels copy the whole traffic class outward, and apply RFC 6040's table inward (`wire/ecn.h`). At a gate only a packet that changes is copied. The filter of flooded duplicates ignores the field, since one copy may be marked and the other not.

Sandboxes used to keep the class inside on purpose, so that no customer could outrank another in the backbone. That also denied voice its class, and only the provider's edge knows what each customer has bought. So the limit now belongs there.
The first version copied CS6 and CS7 too, so that one customer's flood could have filled the very queue that had just been given to everybody's BGP and BFD. Those two now stay inside.
A gate tells a sandbox's own packets by their TTL of 255, which no forwarded packet has.

| for bundles; argued | |
| --- | --- |
| the highest class of its frames | A full site's keepalives would lift much of its data into CS6. |
| a bundle for each traffic class | TCP mixes ECN-capable packets with others, so a flow would be reordered. |
| **a bundle for each IP precedence, not ECN-capable** | Usually one more datagram for each switch and round. AF11 to AF13 stay in order. |

Between nodes only bare heartbeats and busy notices are CS6. A marker must stay behind the frames before it, so no datagram with records may take a faster queue.

## Source ports

An ordinary socket has one source port, and a raw one needs a capability and has no segmentation offload. So a gate opens 16 more sockets. A run of datagrams that passes through the kernel as one must share a port, and that is the cost.

Packets for each CPU second of one I/O node, with 60 customers and 2 hosts in `perch-lab`. The runs alternate, on four cores of a busy machine.

| load | before | **grouped by port** | in the order of arrival |
| --- | --- | --- | --- |
| plain, IMIX, 130,000/s | 198, 202, 208 thousand | 164, 176, 161 | 109, 127, 123; it lost packets |
| plain, IMIX, 80,000/s | 163, 158, 200 | 125, 136, 115 | |
| plain, 128 bytes, 80,000/s | 239, 242, 235 | 162, 143, 158 | |
| bundled, IMIX, 400,000/s | 1,019, 1,081, 899 | 1,222, 930, 1,103 | |

Bundles keep one port, so the last row is the cost of the classes alone, which is lost in the noise. The cost of the ports falls as batches grow. The lab is a hard case, since its packets in a row are seldom of one flow.

Grouping lets flows pass each other within a batch. The lab's `packets_reordered` goes by pairs of switches and not by flows, so with plain VXLAN it now counts about a quarter of all packets.
`test_urpf` once failed for the same reason: its end marker, of another flow, came before a packet that it counted on. It now sends a second marker after the first has arrived.
Keeping the order of arrival avoids both, but takes a system call for nearly every packet (`experiments/flow_ports_in_order`).

A fragment shows no ports, so it would leave by another socket than the rest of its flow, and could pass it. Fragments, also under a label, therefore use the VXLAN port, and nothing changes places with a datagram of that port.

Probes draw one of the 16 ports for each round. Otherwise a dead member of a bonded link would lose a share of the flows unseen. That is argued, and not tested.

`tests/interop/test_outer_headers.py` checks the rest between Linux hosts, after a move of both owner and gate.
`drain-150`, cut down to fit four cores (120,000 packets/s, 210 customers), lost and reordered nothing. It and `full-site` have yet to be run at full size.
