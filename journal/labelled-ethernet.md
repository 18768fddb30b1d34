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
