# Probes on a budget, compared probe for probe

Topic: failures. Each router and each node has a budget of probes. A gate leaves a path only when a standby has matched its probes and done better beyond chance, and the leader has all nodes look again before it blames one.

## The problem

Every I/O node sent four routers of every switch 20 probes a second, and 100 after a loss. That took a whole core at 2,000 switches. 27 nodes sent a core router 555 a second; behind a limit of 500 they sent 1,247, and
failed over 31 times in 80 s. Four nodes' padded probes made a policer look like an MTU of 1,474. And when a core switch died, every gate complained to the standby of every customer, 20 times a second.

## What was decided

**Shares need no leader.** A node divides a router's budget by the number of nodes that may be probing it, and probes up to 32 routers in turn. A busy switch has many routers, and a switch with one router has one gate, so both can be probed as fast as BFD needs.
Probes are unicast, since a broadcast reaches every router on the core.

**One test replaces the rules of evidence.** Spot checks, spells of heavy loss, mended paths and spotless records each had their thresholds. Now the standby answers each of the gate's probes with one of its own, and a G-test compares the counts.
The standby's replies clock the rounds. So a stalled switch or standby ends no round, and a fault that all share speeds nobody up. The evidence so far is also the credit by which the budget may be overdrawn.

**An MTU is confirmed by pairs.** A probe that is one byte too long goes just ahead of one that fits. A policer with room for the second would have passed the first. To repeat the search, as first planned, would not do: a policer gives some limit every time.

| | before | now |
| --- | --- | --- |
| probes a second at the busiest router, with 27 I/O nodes; "now" is in the simulator, over 30 s | 555 | 24 |
| the same while all lose some: behind a limit before, and 10%, 40% or all now | 1,247 | 37, 48, 34 |
| an idle I/O node's share of a core with 4,000 switches; one run, on a shared machine | 0.99 | 0.06 |
| delay at the 99th percentile in the twin of `reflector-reboot.yaml`, on cores 55 times slower | 360 ms | 51 ms |

A gate leaves a path that loses half each way after 250 ms on average, as the API shows it. [A later entry](one-verdict-for-a-link.md) has the datagrams of a whole node.

**The leader discounts what chance alone would show.** It first blamed a node at a fixed evidence of 8, which suits one comparison. But it compares every doubted node, looks again after each sample, and compares with the nodes that are still graded clean, which under shared loss are just the lucky ones.
With 27 nodes that all lost 10%, the evidence came to 8 with 5 seeds of 150, and to 12.8 at most, so the leader said `path_lossy` and moved gates. Now it subtracts the logarithms of the number of nodes, of the number of ways to choose the clean ones, and of the square root of the samples, and needs 7 beyond that.
The most that was left with those 150 seeds was 0.5. The price is a later verdict: a spare node that alone loses 5% is named within the time of the `SharedLoss` tests in 71 runs of 80, where it was 73. A margin of 10 was tried and gave only 21 of 26.
Where half of 27 nodes are truly lossy, the verdict needs an evidence of about 29, so by calculation between three and four times as many samples as before. A gate's own comparison with its standby is unchanged.

## What failed

| tried | result |
| --- | --- |
| The leader compares all probes of a period. | Retries crowd into the moments of loss, so the gate looked worse than idle nodes. Three tests of shared loss moved gates. Each node now samples at one even rate. |
| A round counts what the gate has lost in it. | Where the gate sent more probes than the standby, it lost one in nearly every round, and 27 nodes that all lost 40% moved a customer. Its answers now count for it. |
| The standby answers once its path is proven. | That is once in a round trip. With routers 35 ms away, BFD at 3 x 100 ms fell in three cases of three. Any reply now ends a round. |
| 8 extra probes a second for each purpose | 52 a second at a router while all lost 40%; with 7, 48. |

## Weighed, and not built

- **Traffic as evidence,** and **an echo through the core's gateway.** Both [came later](echoes-through-the-gateway.md), as the remedy for the first cost below.
- **Slower heartbeats.** Leases need them as they are. Placement groups bound the number of peers instead.

## What it costs

- With 27 nodes and one core router that returns no echoes, a fault of one node's core path alone, or a dead gateway, is found in up to 1.5 s. It was 0.2 to 0.5 s. A border's BFD on the core is not protected against that fault in so large a site.
- A spare node that loses 5% to a switch with two routers is named within 30 s in 28 runs of 30, and on a large site's core after minutes. That took a second try: nodes that are no gates now get what the gates leave of a router's budget, for regular probes. Given as extra probes it made only 13 of 30, as the first loss was slow to come. With no leader, a gate stays on a path that loses less than about a quarter.
- A standby's report of a switch can be seconds old, and so can `protected`. Planned moves test the path first.
