# Who may send into a VPN

Topic: security. Tunnels are accepted from the next hops of imported routes, kept in one flat hash table.

## The problem

A sandbox checked only a tunnel's label, and labels count up from 17. So whoever reached its core address could send into its VPN
([F15](bugs/tunnels-from-anybody.md)), and so could a stolen host ([C3](bugs/owner-sends-any-label.md)). MPLS in UDP has no authentication.

## What to check

| | |
| --- | --- |
| Random labels | Not built. Twenty bits are tried in seconds, and every former partner knows the label. |
| The PE must be the way back to the inner source | Not built. It costs a second lookup, and drops asymmetric traffic, which any site with two PEs has. |
| Any PE of the backbone | Not built. It keeps outsiders out, but not a stolen host. |
| IPsec or DTLS | Not built. Other vendors' PEs would need it too. |
| **The next hop of any imported route** | Chosen. It needs no config in a VPN whose members import each other. The gate already holds each sandbox to its own source address. |

- **Best or not,** as a backup PE sends too. **Not filtered,** or the import policy could not shut a PE out. `Table::remote_pes()` was at hand, but counts filtered paths.
- **For 120 s after the last route,** as a PE that restarts, or has lost its reflectors, goes on forwarding for that long. A PE that the config ceases to import [has no such grace](take-away-first.md).
- **Each entry holds its expiry,** and the packet's time is compared with it. A timer would never fire in a stand-in, which gets no inputs.
- **The set is part of the routing table,** so shadows, reserves and the targets of moves have it with no code of their own. A replacement with no copy knows only the configured PEs until a reflector has sent it routes.
- **Reflectors and `vpn.tunnel_sources`** are a second array, of masks. One-way VPNs need the key; nothing in their routes tells them from an attack.

A customer could forge a PE's address and have an Internet gateway route the packet back to a sandbox. So its packets to UDP 6635 in the core subnets are dropped, toward circuits too, as a
gateway may be behind one. To drop that port for every destination would need no `core.remote_subnets`, but would break customers' own MPLS in UDP. As it is, only those lose it who use the provider's addresses.

## The structure, and its cost

Gates are to be handed the set, so it is one array with no pointers. Two were built. `tunnel_bench` sends packets from random PEs to random customers by the fast path.
These are nanoseconds of CPU for the whole packet: the median of six alternating runs, and their range. Each run is the best of 12 repetitions, on an AMD EPYC whose cores were all busy compiling, hence the spread.

| | 1 customer, 12 PEs | 1 customer, 30,000 PEs | 2,000 customers, 12 PEs each |
| --- | --- | --- | --- |
| no check (a1e777d) | 139 (89 to 158) | 160 (125 to 180) | 419 (370 to 438) |
| sorted array, branch-free search | 175 (139 to 205) | 317 (240 to 378) | 600 (433 to 815) |
| **hash table, linear probing** | 165 (141 to 172) | 176 (166 to 195) | 518 (421 to 610) |

The first guess was that a sorted array would do, as for VNIs. At a hub its 15 dependent loads doubled the packet's cost, and only the first can be prefetched. The table's one slot is prefetched beside
the neighbour entry. That leaves about 20 ns with warm caches, and about 100 with cold ones, for the table's header and the slot. Packets from circuits are not checked.

A PE takes 32 to 64 bytes. The hash has no secret, so a member of the VPN that can announce any next hops can lengthen the probes of its partners' tables.
