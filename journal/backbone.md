# A backbone that can be cut

Topic: testing. Each site of a VPN is checked against what that site knows, so that a partition between sites really cuts the lab's backbone.

**The problem.** This entry is about the lab, and how it plays a VPN that has a sandbox in each of several sites: its
*members*. They were all played by one of the lab's threads, a *shard*, so that one clock timed a packet from a router
in one site to a router in another. The far reflector read the near one's table through a pointer. No partition could
part them. Across machines it was worse: a member's routers sat on a machine in another site, so cutting a site off took
its own customers' routers away.

**Options**, argued and not built but for the last.

| | | |
| --- | --- | --- |
| Keep one shard, on a machine of no site, and tell it when to cut the mesh | small | Nothing really crosses. A partition from outside must be announced, and delay between sites lands on the circuits. |
| One ledger for a crossing packet, with receipts from the far shard | delay end to end | Needs clocks that agree, and the receipts cross the link that is being cut. |
| Check each member against what its own site knows | chosen | Delay and route delay are for each half. |

**Why.** To one sandbox the other members' routes are just routes from the reflectors, and the checker could already
change those and expect the effect. So the mesh only has to turn what it hears into such changes; an expired hold timer
is one more. Nothing is excused or special during a cut, and the lab needs no word of it. The verdict got stricter too:
a fault at one member used to excuse the losses of all the others.

**Measured.** `scenarios/two-sites-cut-off.yaml`, seed 1, on one busy machine: 30 s cut, all 22 links between members
expired and came back. Inside the site a kill cost a 31 ms gap, a drain cost nothing, and no update was unexplained.

**Records.** We expected zstd alone to bring a machine's record under 50 kB. With full histograms, the fullest of 360
machines in `fleet.yaml` came to 82 kB, and with a loss every half second for each customer to 961 kB (made-up records,
in tests/lab/record_test.cc). Only the report's `bystanders` section needs a histogram for each customer, so they are
first pooled by group, and losses are joined only if that is not enough.
