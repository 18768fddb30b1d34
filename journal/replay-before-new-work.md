# Replay before new work

Topic: failures. A host replays batches that have no long work as they arrive, and gives the others three times the time of its own routing. A shortage of CPU then makes routes late, and leaves customers protected.

## The problem

A host gave its owners' routing and its shadows' replay equal turns, by customer. When all hosts were short of CPU, owners outran their shadows
and went on alone, and [a crash then reset sessions](bugs/crash-on-slow-hosts.md). Work was begun that could not be finished.

`tests/scenarios/files/slow-hosts.yaml` stops every host for 95% of the time under heavy churn, and kills one. Each row includes those above it.
The runs with 12 resets and one of the last four had `forwarding: host`.

| | its twin in the simulator | real processes, on a saturated machine |
| --- | --- | --- |
| equal turns | resets | resets |
| a queue each for replay, copies and routing, weighted 8:1:1 | none | 12 resets |
| weighted 3:1:1 | | 20 resets |
| quick batches replayed on arrival | | none, with four seeds |

## The weights

Each input is replayed once, so among equal hosts replay needs as much time as routing. Strict priority, which was the plan, would let fast
owners elsewhere take all of one slow host from its own customers. At 8:1:1 such a customer still went 2.4 s without a turn, and failed
`SlowHostOfThree.GoesOnRoutingForACustomerWhoseCopyIsOutpaced`. Three is enough for hosts that differ, and keeps a fifth for routing.

Copies have a queue of their own so that a drain does not get one turn in a hundred.

## A wrong guess

We thought that the weights were the whole answer, and the simulator agreed. But a real host that is stopped in the middle of a round finds its turn
over after one slice. In the same round it has taken the segments and timers of all its owners, outside any turn, and written a batch for
each. So it made ten batches for each that it replayed, whatever the weights. What has priority at the owner needs it at the shadow. A batch now says
whether it has long work, and only those wait for a turn.

We were about to stretch the 250 ms for which an owner waits by the time that its own host was busy. That is no longer needed.

## What it costs

Routes on such hosts are as late as before: 29 s at worst in that file.
