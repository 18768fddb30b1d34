# eBGP over several hops, and one link-local address on many circuits

Topic: routes. A multihop peer and its next hops are resolved by connected and static routes only, when a route is imported. A link-local address that several circuits have comes with its circuit's name.

Perch found a neighbour's circuit by its subnet. So it refused a session between loopbacks, and `fe80::1` on more than one circuit. The options were argued, not raced.

## Multihop

| where a next hop is resolved | verdict |
| --- | --- |
| For each packet, by a second lookup | Shares load over parallel circuits, and a failure changes one entry. But it needs a new kind of entry in the gate's table and its kernel programs, and in both ways through the sandbox. |
| Once, from the config | Simple, but a second circuit, which is the usual reason for multihop, would be no backup. |
| **At import, and again by the table's walk when a static route or a next hop changes** | Forwarding is untouched. A failover takes a walk of the peer's routes, and parallel circuits share no load. |

BGP routes are never used for this, so a peer that announces its own loopback cannot make its routes depend on themselves.

A session is still keyed by a circuit and an address. A multihop one counts as on the circuit that has our address, whichever its packets take, so BGP needed little change.
There is no loopback interface: a /32 on any circuit serves. The gate treats that address as control traffic on all circuits, or a handover could give the session's packets to a stand-in, which drops them.

## Link-local addresses

`fe80::2%name` would have needed a new kind of address in config, the API and the stored records. A `circuit` key beside the address needs none, and a config that was valid stays so.
Link-local subnets must be equal or disjoint, so the searches that rely on subnets not overlapping still work. BFD sessions, and the gate's note of their discriminators, were keyed by address alone, and now have the circuit too.
A BMP collector tells peers apart by address and distinguisher, so a neighbour with `circuit` is reported under a distinguisher of its own.
