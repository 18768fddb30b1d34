# Why the last drains of a night were the slowest

Topic: controllers. Placement spreads sessions too, a handover gets longer where hops are slow, and a copy leaves a shadow that crawls.

## The problem

On [333 VMs](scale-runs.md#four-sites) one site's drains began at 3 to 8 s, and went up to 52. And 799 of 20,326 moves failed, most
because their term had not started after 3 s and was replaced. The failures came a hundred at a time, at the start of a drain.

We found three causes. The first showed in that run's report, and the others on 85 VMs with a line of log for each step of a handover.

## 1. Sandboxes piled up on the hosts whose turn came last

The first two hosts of that site had 288 customers between them, and the last two 546. The hosts that their gates doubted most
were these late ones.

Placement evened out memory, load and the bytes still to be copied. A host that came back empty got the large tables first, and so
looked busy. The many small customers then went everywhere else, and were moved again later. But each has 30 sessions, whose keepalives cost
its owner and its shadow the same whatever its table.

In virtual time, with 34 hosts and 2,425 customers patched two hosts at a time:

| cost | most sandboxes on a host when its turn came (151 is even) | owners moved |
| --- | --- | --- |
| as it was | 302 | 3,948 |
| **with sessions, and small copies ignore what is arriving** | 180 | 2,569 |
| and a nearly empty host counts as every owner's [partner](what-a-site-costs.md) | 172 | 2,569 |

The last was not worth a rule. With 16 hosts, sessions alone took 119 to 101, and the second half took that to 86.
`perch patch` already steers customers toward patched hosts, but a plain drain should not need the hint.

## 2. Handovers were called off for being as slow as the network

A handover is three hops. With 8 ms of linger it takes 16 to 25 ms, and the gate gave it 25. Each retry waits four times as long as the attempt took, and
meanwhile the gate repeated its marker every 5 ms, each of which costs the owner a write. We had stretched heartbeats with the linger, and forgotten these.
They now stretch too, and the marker is repeated ever less often.

The same 85 VMs and seed, one run each, with both changes:

| | ee01e91 | 609d4b8 |
| --- | --- | --- |
| handovers called off | 5,083 | 68 |
| from a term reaching its gate until it starts, s: median, 90%, 99% | 0.05, 0.50, 1.12 | 0.03, 0.06, 0.34 |
| customers on the fullest two hosts | 543 | 358 |
| moves | 4,708 | 3,123 |
| longest drain, s | 5.4 | 3.7 |
| every host patched, s | 59 | 56 |
| longest stall while patching, ms | 414 | 156 |
| longest route delay, ms | 1,396 | 282 |

These machines were faster than the 333, and the old code failed only one move on them. So that this caused the 799 is likely, not shown.

## 3. A copy crawled from a shadow that had no time

With the hosts [slowed by 30%](../bench/slow_machine.py), one full table had not arrived after 37 s, and the lab gave the drain up. Its source was the
shadow, on the one host that was full. The owner, which we were sparing, had been drained of everything else.

| | |
| --- | --- |
| Copy from an owner that is being drained, as a rule | Argued. At the start it is the busiest host, and two owners are fewer sources than six shadows. |
| Have the leader choose by load | Argued. It knows packets, and not how fast a machine is. |
| **The target gives a shadow up that has sent under a fortieth of its pace after 3 s** | It loses little, and needs nobody's opinion. |

In the next such run that happened once, and the longest drain took 14.8 s. A source that slows down later is not given up.

## What it cost

The benchmark's one drain, of two hosts onto six, [became slower](performance-runs.md#since-then). Shortened runs of `drain-150.yaml` in turn, with the
same lab, on a machine that had other work:

| drain, s; seeds 621 to 625 | runs | median |
| --- | --- | --- |
| before all this, ee01e91 | 2.60, 2.29, 2.39, 2.75, 2.37 | 2.39 |
| 26567d6 | 3.21, 2.78, 2.91, 2.69, 2.41 | 2.78 |
| the same, with placement's old cost | 2.74, 2.12, 2.24, 2.19, 2.54 | 2.24 |

So it is probably the new cost, though the full tables go to as many hosts as before. Why they then arrive later is not known. One site
with tiny tables also takes longer to patch on one machine, 15.6 s against 13.6, though it makes 2,649 moves and not 4,401. **This is open.**

Looking for it showed something older. If both of a customer's hosts are drained, both new copies may come from its shadow. When the new shadow is ready first, the
old one is released, and the other copy begins again. That copies 10 MB more, in about half of all runs. Holding the shadow back
ended that, but not the slowness: 2.22, 1.69 and 2.50 s against 2.22, 2.31 and 2.09. It [has since been applied](bugs/churn-holds-up-drain.md).

## Wrong guesses

- **That the cut-off site was slow because it was cut off.** Its worst drain began 36 s after the cut had ended. With the fixes, a site
  that was cut off while it was patched was no slower than the other.
- **That the leader could not keep up.** We were about to count a term's patience from its commit. On the 85 machines the
  time went by at the gates, which had their terms and could not start them. We left the leader alone.
