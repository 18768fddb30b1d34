# Placement plans for the loss of a rack

Topic: controllers. Each shadow and standby is charged with what it would take on, by rack. Placement keeps that even and within `capacity_pps`, and a drain says what would be short.

## The problem

In `scenarios/busy-gates-patched.yaml`, a rack that was lost in a drain cost 6.7 million packets and 3 sessions, and in a like run patching alone cost 3.6 million. Reading found four causes, and `tests/controller/headroom_test.cc` has the first two.

1. Standbys were chosen before any traffic was known, and never again. With three heavy customers on each of four I/O nodes, one loss could leave a node with six; four is possible.
2. With three racks, a customer's hosts leave one rack to its gate. Racks outweighed load, so all of a drained I/O node's customers went to the other one of its rack.
3. A standby was charged against its gate alone, though all the gates of a rack fail together.
4. A new gate has measured nothing for a second. The owner's figure covered for that, but an owner sees no packets once gates forward by table. A node that had just been filled would look idle.

## The rule

A node's load after a loss is its own, plus what it would inherit from that rack. That picks standbys, and is one more term in the cost of a shadow. A node that has less than the mean is counted as having the mean: otherwise one that has just been patched would get every standby, and then its share of gates on top.

The balancer asks standbys and shadows to leave by the same test as gates and owners, with the same patience. It does not if the node would carry no more than the busiest one does already.

Headroom outweighs only the least of the risks of racks, a gate in its shadow's rack, or a standby in its owner's. In the first case the shadow then moves on by itself, which costs a copy.

## What a node can carry

| | |
| --- | --- |
| its packets over its share of CPU time | Batches grow with the load, so a node that is far from full already looks nearly so. Sites would be called short that are not. Argued only. |
| the load at which it was last overloaded | One stall of its machine would set that too low for good, and block patching. Argued only. |
| **`capacity_pps` in node.yaml** | It needs a measurement by the operator. Without it, equal nodes are still loaded as evenly as possible, and the dry run names them as `unrated`. |

A dry run goes by each customer's traffic at the site's busiest moment of the last day, since sites are patched at night. The sum of the customers' own peaks would count floods and peaks that never coincide. A new leader starts that record afresh.
A shortage never blocks a drain: the node may have to go whatever it costs.

Shadows and standbys hold their memory and tables before any failure, so those are limits of ordinary placement. What is reported is whether the survivors could protect everybody again.

## Results

In virtual time the heavy customers above end at four to a node after any loss, for standbys and for shadows, and then rest. A drained I/O node of six leaves no other with over 125% of the mean.
`perch-sim` plays the scenario with no reset, no packet lost in the patches, and an excess stall of 83 ms with tables at the gates and 45 ms without. But its lab offers only 1.05 of the 2.2 million packets a second, so that is no pass.
