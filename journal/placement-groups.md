# Placement groups

Topic: controllers. A large site is dealt into groups of about 16 nodes that span its racks, and a customer's members are kept in one while that costs little. It cuts a node's peers from 46 to 14, and narrows the spread of a failover.

## The problem

A node watches each node with which it shares a customer. In a site of 61 nodes that was nearly all of them, so heartbeats grew with the square of the site.

## Options

| | |
| --- | --- |
| a budget of peers for each node, with no groups | A customer needs four nodes that all know each other, which a graph that has grown by chance seldom has. Argued only. |
| groups as a rule | A group that is drained or full would block drains and repairs. |
| stored groups | They survive any change of the fleet, but need splitting and merging, and a rack that boots first would fill a group by itself. |
| **groups that follow from names, roles and racks, as a preference** | Adding a node with the next number changes no other's group, until the number of groups changes. Then nobody moves for that: customers come together again as they are next drained. |

## What they cost

27 I/O nodes and 34 hosts in five racks, with 1,500 customers, on the scripted nodes of `tests/controller`. Under load they send 2.7 million packets/s, the busiest 39 times the quietest. Loads are those of the busiest I/O node and host, over the site's mean. One deterministic run each.

| | groups | peers, mean and most | now | a node lost | a rack lost |
| --- | --- | --- | --- | --- | --- |
| idle | none | 46, 56 | 1.06, 1.04 | 1.17, 1.18 | 1.31, 1.36 |
| | **4** | 14, 15 | 1.12, 1.11 | 1.58, 1.31 | 1.60, 1.52 |
| idle, after a patch by rack | none | 51, 56 | 1.40, 1.04 | 1.51, 1.29 | 1.76, 1.50 |
| | **4** | 15, 23 | 1.51, 1.16 | 1.94, 1.41 | 2.05, 1.61 |
| under load | none | 47, 56 | 1.07, 1.08 | 1.44, 1.47 | 1.59, 1.56 |
| | **4** | 21, 38 | 1.14, 1.15 | 1.41, 1.45 | 1.45, 1.62 |
| under load, a second after a rack's drain | none | 40, 43 | 1.32, 1.51 | 1.67, 1.94 | 1.92, 2.16 |
| | **4** | 20, 40 | 1.48, 1.58 | 2.02, 2.06 | 2.28, 2.25 |
| under load, after a patch by rack | none | 52, 56 | 1.12, 1.15 | 1.41, 1.45 | 1.54, 1.54 |
| | **4** | 29, 49 | 1.12, 1.15 | 1.35, 1.52 | 1.47, 1.65 |

Where load matters, the balancer wins the spread back by taking busy customers across groups, and each of those adds peers. So **16 peers holds for a site that is balanced within its groups, and not after a patch under heavy, uneven load.** Nothing brings a customer back to one group until it next moves.

## Gates by their switches

A new customer goes to the group, and then the gate, that lacks the fewest of its switches, up to 110% of the mean. With 600 customers behind 60 switches, and 12 I/O nodes in three racks, a switch has 2.5 gates; chance would give 7.
Hashing each switch to a group was argued: a site with one large switch would then have one group.
