# Internet access as a VPN

Topic: routes. Public prefixes are copies of a customer's UPDATEs under a second RD and label, and two checks on packets keep its private addresses private.

## The problem

A customer that imported the Internet's target by hand had to export all its routes to the gateways, under the one label that reaches its whole
VPN, and could send from any address.

## Exporting a prefix twice

A public prefix belongs in the VPN with the first label, and at the gateways with the second. One route has one label.

| | |
| --- | --- |
| One route with both targets; tell the Internet's packets by their PE | Fails when a PE is both a gateway and an office of the VPN. |
| A second export view for each border | The table has one cursor and one backlog for each peer, so this doubles both. |
| **Copy the UPDATEs that a border is sent anyway** | No state but the former prefixes while a change is sent. `vpn.export_policy` applies to both copies. |

A change of `public_prefixes` sends the borders the customer's table again. They pass on only what differs.

The second label is the first with its last bit turned over. A label means something only at its sandbox's address, so nothing has to be handed out or stored.

## Packets

A next hop that was imported by the Internet's target is marked, and takes packets only from public prefixes. The second label reaches only those.
Both checks read the config and not the routes, so they change with the revision. The sandbox and the gate's table are compared on random packets,
with both checks among them. Other customers' packets pay one test of a bit.

ICMP was the easy thing to miss. An error would have left from a private circuit address, and a forged source would have had it sent into the VPN.
Answers to the Internet now leave only toward it and only from a public address. Too-big comes from the packet's destination, so path MTU discovery works.

## Plain unicast

The design had borders take plain IPv4 and IPv6 from the operator's routers. The routes are easy, but the packets would cross the core circuit
with no label. That needs neighbour discovery on the core, and gives up the rule that no customer's packet reaches the core bare, in the sandbox, the gate and the kernel.
It is not built. A customer with `internet: gateway` does the job with the circuits that exist. Its traffic passes one gate, so a site needs several, and
flows are shared among them.

## Leaving a lost gateway

The goal is 2 s. Withdrawing a gateway's table took 2.1 and 2.6 s with one full-table customer, and 15 s with 25.

| | |
| --- | --- |
| Mark its next hop as lost in the import rules | That walks the whole table, which is the very cost of the withdrawals. |
| Have the publisher define its next-hop groups again | After a move the publisher no longer knows the gate's groups, so it could neither redirect them nor undo that. |
| A new signal from the borders | Covers only a gateway that is their own peer. |
| **Take the loss of its default route as the signal** | Chosen. A border sweeps its smallest groups of routes first, so that route leads. |

The gateway is then marked as leaving, in the entry that the sandbox and its gate already have for each known PE. Its packets follow the
default route instead. That costs packets to the Internet one more lookup. One that never sent a default route [counts as leaving too](bugs/drained-gateway-gets-traffic-again.md).
In virtual time, with BFD and a small table, flows have moved within 1.5 s. It has not been timed with full tables; `internet_25_gateway_left_s` is for that.

The mark was at first lost in a move, because a copy counts its routes again and so added each PE afresh.

## A table for 25 customers

`scripts/bench --only internet`, on 22 hosts of a heavily shared machine, with `forwarding: host`. Each customer takes 900,000 routes from each border, and so does its shadow.

| | 1 customer, s | 25, s | ratio | CPU of border A's host, s | of the busiest host |
| --- | --- | --- | --- | --- | --- |
| a border weighs only its memory | 2.8, 2.8 | 20.4, 20.5 | 7.3, 7.4 | 19.1 | 19.1 |
| **to such customers it weighs as much as two of them** | 3.1 | 18.1 | 5.8 | 10.9 | 15.0 |

**The goal of 5 is missed.** The bound is now the host with three customers' copies. Each took 5 s of CPU there, against 2.8 s when alone, and the
profile is of cache misses in their own tables. One table on each host would remove that.
