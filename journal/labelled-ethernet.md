# Labelled Ethernet to and from ASBRs

Topic: packets. A next hop that the config names as an ASBR gets a label and no tunnel, and a labelled frame is admitted by its source MAC.

## The problem

Perch reached other PEs only by MPLS in UDP. Against FRR on Linux's MPLS, the documented cut-over lost 122 of 122 pings, while the status said healthy.

## Which next hops get no tunnel

| | |
| --- | --- |
| A mark on each next hop, published by the sandbox | Not built. The gate trusts no table, so it would check the mark against the config anyway. |
| **The address is a configured ASBR's** | Chosen. It is one byte in the PE's `Adjacency`, which a packet reads already. |

## Who may send

A labelled frame has no source address.

| | |
| --- | --- |
| The next hop of an imported route, [as for tunnels](known-pes.md) | Wrong both ways. An ASBR may be sent a customer's routes and offer none, or offer routes and be sent none. |
| The ASBR's MAC in the config | Not built. A replaced card would cut off every customer until somebody edits the site. |
| The switch that the frame came by | Not built. Routers share switches, and one router can be behind two. |
| **The MAC that ARP has shown for an ASBR that the config admits** | Chosen. Each customer has a list of up to eight, and two fit one cache line. |

ARP can be forged by a station on the core circuit, but so can a tunnel's source. No customer can reach that circuit.
An ASBR is a known PE by its routes, so MPLS in UDP from its address would have been a second way in, past `targets`. It is refused.

## The backup

Withdrawing a dead ASBR's routes takes time for each route. So a group holds the backup as its last next hop, and a packet skips an ASBR whose neighbour entry is silent or lost.
The borders' word then changes one entry for each customer.
*Lost* is a flag of its own: with the gateways' *silent*, a router that is both would have stopped being a gateway whenever its eBGP was shut down.

The I/O nodes' probes of the core's routers could hasten this without BFD. It was not built: all gates share 20 probes a second for each router, and need ten misses, so in a large site they are slower than BFD.

## The TTL

The pipe model, as for tunnels, so that a VPN has the same hops by either way. Linux, unless `net.mpls.ip_ttl_propagate` is 0, copies a label's TTL into the packet even if that raises it.

## What it costs

`backbone_bench`: 150 customers, 100-byte packets, one core of a busy machine, and 150 short runs of each case in random order. Nanoseconds a packet, as least / median / 90th percentile:

| | MPLS in UDP | labelled Ethernet |
| --- | --- | --- |
| user space, out | 104 / 111 / 196 | 98 / 105 / 186 |
| user space, in | 113 / 120 / 207 | 104 / 110 / 195 |
| XDP, out | 486 / 524 / 803 | 481 / 516 / 758 |
| XDP, in | 504 / 538 / 813 | 507 / 550 / 837 |

XDP's figures are of one frame to a system call, with the kernel's timing around it, so they are good only for comparing. Coming in it is 2% slower, probably as the list of ASBRs is not fetched ahead as a PE's record is.
Plain runs one after another differed twofold, which is why they are interleaved.

## Against a real router

FRR 8.4 on Debian's Linux 6.1 under QEMU, with BIRD as both offices. This FRR cannot swap a VPN's labels, so it is ASBR and PE in one.

- A patch of every role, under pings at 100 a second each way, lost none, reset nothing and sent the ASBR no UPDATE.
- With one ASBR of two frozen, and BFD at 3 x 300 ms, pings went unanswered for 0.78 to 0.91 s in four runs.
- The cut-over by a second circuit lost nothing, there or back. The swing of a VLAN took 1.5 s, and 2.4 s back.

What it needed, none of which the lab's ASBR would have shown:

| symptom | cause |
| --- | --- |
| its VRF imports nothing | no `mpls bgp forwarding` on the port |
| VPNv6 comes with a link-local next hop | it maps its IPv4 address only if a route map says so |
| its kernel refuses our VPNv6 routes | no route to IPv4-mapped addresses. We first blamed next-hop objects, wrongly. |
| it sends our own routes back | FRR's habit, which `sender-as-path-loop-detection` does not stop |

Two first failures were the rig's. A loss of an ASBR cost 1.55 s, as the other's sessions were still down: a guest without RDRAND stalls `bfdd` for a second when it first needs a random number.
And a patch lost one ping, after its end, where the test flushed the ASBR's ARP table.
