# Each I/O node is a VTEP of the EVPN fabric

Topic: packets. With `site.evpn`, each I/O node announces its sandboxes' MAC addresses by BGP, with the epoch as the mobility sequence. A virtual VTEP address, and routes placed beforehand by the standby, were measured and lost.

## The problem

A gate's move relied on switches learning from VXLAN. EVPN leaves do not. With FRR 8.4 and a Linux bridge as the leaf, none of
10 pings was answered. With routes fed to GoBGP by hand it worked, until the first move of the gate.

## How a failover reaches the leaf

BFD at 3 x 300 ms leaves 600 ms, of which the standby needs about 80 to start. The fear was that a leaf could not move 1,000 MAC
addresses in the rest. `experiments/virtual_vtep/run` plays each design against FRR 8.4.4 with 1,000 VNIs, from the first byte sent to
the last change in the leaf's kernel. Five runs each, on three cores of a shared machine:

| design | median | range |
| --- | --- | --- |
| **the standby announces 1,000 MACs with a higher sequence** | 41 ms | 33 to 49 |
| the same, with 3,000 routes for their IP addresses right behind | 41 ms | 35 to 45 |
| it had announced them with a lower one, and the gate falls silent | 38 ms | 26 to 52 |
| it had announced them with a lower one, and the gate's session closes | never | |
| a virtual VTEP: one IPv4 route moves | 62 ms | 62 to 67 |

**Routes placed beforehand do harm.** They could only have helped when the dead gate's session closes. FRR's BGP then chooses the
standby's route, but zebra refuses a lower sequence than it has installed, and goes on sending to the dead VTEP. Without them the
address is forgotten and its frames are flooded, which reaches the standby. After a silent crash a higher sequence is needed anyway.

**The virtual VTEP was no faster,** which was a surprise: FRR takes longer over one unicast route than over 1,000 EVPN routes. Its time
does not grow with the circuits, though, so by these figures it wins beyond about 1,500 of one gate's on one leaf, and on hardware that
installs MACs slowly. It lost on what it does to the rest of Perch:

- All customers of an address must change gates together, though each has its own term, standby and verdict on its paths.
- One address for each customer undoes the gain, and needs thousands of tunnels at each leaf.
- IPv4 routes have no sequence. Beating a silent gate's route needs a preference that survives every eBGP hop of the underlay.
- Nodes would need privileges to own the addresses, and a second address family with the underlay's routers.

## The result

`scripts/bench --only evpn` has 40 customers with 25 circuits each at one gate, a BIRD session with BFD at 3 x 300 ms on each, and 10,000
packets a second. The site, the leaf and BIRD shared three cores of a machine whose load was 40 to 140. Gaps are to the nearest 100 ms. Three runs:

| the gate | sessions reset | packets lost | the worst circuit's gap |
| --- | --- | --- | --- |
| is drained, in 2.1 to 2.6 s, and then killed | 0 | 0 | |
| is killed | 0 | 399, 449, 870 | 100, 100, 200 ms |
| is frozen, so its session and routes stay | 0 | 283, 967, 2,939 | 100, 200, 500 ms |

A first version held the routes with IP addresses back for 700 ms, lest they delay the MACs. The second row of the first table made that needless.

## The sequence is the epoch

RFC 7432 has a VTEP add one to the highest sequence that it has heard. A stale gate that wakes would do just that, and win. The
epoch of the term in which a node became the gate needs no hearing, and is ordered by the fence. By that alone a gate could not
outbid a leaf that has learned the sandbox's address from a loop, so [an offset was added later](bugs/evpn-conflict-outlasts-the-move.md).

Zebra's refusal has one more consequence. A new customer starts at epoch 2, and may have a deleted one's MAC. If a leaf takes the
withdrawal and the new route in one run, it sees a falling sequence. So a new customer's address is announced 2 s late, and flooded
meanwhile. That does not cover a route of the deleted customer that lingers from a crashed gate.

## Whose BGP

| option | |
| --- | --- |
| FRR beside each node | It announces what a kernel bridge has learned, so it would need a VXLAN device for each circuit, on the port that the gate uses. It also chooses the sequence itself. |
| GoBGP by its API | A second process to install and watch, and gRPC in the build, with a call between processes on the path of a failover. Its session would outlive a hung gate. Not measured. |
| a small state machine of its own | A second copy of RFC 4271's. |
| **`bgp::Session`, spliced to a kernel socket** | The session has Perch's own TCP built in. `TcpSplice` accepts that connection in memory and copies the bytes, in 80 lines. |

Nodes only connect, so they need no privileged port. At first they kept no table of the fabric's routes, which at a full site are some 300,000. [That was a mistake](bugs/evpn-old-route-draws-packets-back.md).

## What else had to change

- **Probes** come from ten MAC addresses for each node and leaf. Unannounced, every reply would be flooded to every node, or dropped.
  Announced, the probes also test that a node's routes reach the leaf. With 27 nodes and 32 probed routers, that is 8,640 entries in a leaf's table.
- **The test of flood lists** is off for leaves, since only a customer's gate and standby ask for its VNIs.
- **A drained gate** stopped after one quiet second, which is right where the first frame teaches the switch. An idle customer behind
  a slow fabric would have been cut off. It now also waits to hear the next gate's routes, or for its full 10 s, and relays broadcasts meanwhile.
- **ARP suppression** swallows a router's gratuitous ARP. The leaf's route for that address is turned back into one.
- **MAC moves.** RFC 7432 counts only moves to a leaf's own port, but nothing bounded ours: a patch drains a gate, refills it, and
  may drain the customer again in each wave. The leader now counts them (`controller/site/mac_moves.h`).
- **Flooding.** The first drains of 1,000 circuits lost 3 to 162 packets. The standby had seen each customer's first frames flooded, and so for
  150 s paired equal packets up as copies. A leaf now never counts as a switch that floods. That made a move in a customer's first 2 s pass
  packets twice, so planned moves wait for its first route.
