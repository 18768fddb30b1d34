# A leader whose work follows what has changed

Topic: controllers. Nodes report only the entries that have changed, and the leader plans each second only the customers that are not at rest. A resync once a minute counts what that has missed.

## The problem

With 10,000 customers the leader took a whole core while nothing happened. Each second it parsed 40,000 entries and planned every customer. Twenty times a second it also walked all of them in search of quarantined ones, and each `status` judged all of them seven times.

## Options

| | |
| --- | --- |
| A planner over a snapshot of the site, as in `experiments/first_attempts` | It reached 2.6% of a core, but grew the planner from 1,686 to 2,300 lines, and a snapshot still costs a pass over all customers. A hundred fixes since then are in the rules that it would replace. Not ported. |
| A deadline for each of the planner's timers | There are about thirty, many of them in the nodes' silences and not the leader's clock. One that is forgotten stops a repair. Argued only. |
| **Sweep only the unsettled** | Whoever waits for anything is planned each second, as before, so no rule or timer changed. Only rest has to be recognised, and a doubt costs time, not a repair. |

## What the repeats had been doing

The old reports repeated every entry each second, and the leader relied on that without saying so. A host's report of a promotion means nothing until the gate's has come, or the gate is gone. Counters were relayed again with each repeat. A restore expected the nodes to name its customers once more.
So the sweep reads an unsettled customer's stored entries again, and only a sweep may put it to rest. Where the leader has dropped entries, it asks the node for all.

Packet rates change all the time. A change of over an eighth is sent at once, and smaller ones at 128 a second for each node, so a small site stays exact.

## Showing that nothing is missed

The resync is part of the product, since slow drifts of load and memory give no notice. It counts the customers for which it finds work. With a resync of every customer each second, the whole of `tests/controller`, 458 tests, found none.
Two tests keep that: `Chaos.AFullSweepEachSecondFindsNothingThatTheChangesHaveMissed` and `Rest.AFullSweepFindsNothingWhileARackLeavesReturnsAndIsRefilled`. Both fail when `NodeWatch` is made to keep its news to itself.

## Wrong guesses

- **That any change of a node's condition should unsettle its customers.** On a machine that was far too busy, the first version still took 0.41 of a core, most of it in planning and judging customers. It unsettled all of a node's customers whenever the node began or ceased to be short of CPU, and for as long as it had any lossy link. The first now concerns only reserves, and the second only the customers that use the link.
- **That the set of unsettled customers is small.** After an election or a large apply it is all of them, and the quarantine's walk of it was still 5 to 8% of the leader's time. That has its own set now.
- **That only the sweep grew with the site.** Every customer that waited for its first term or a new standby was planned at every tick, though 96 can start. They now wait in a line, the heaviest first.
- **That readers cost little.** `perch-lab` asks for the placements and the status for as much as 15% of the leader's time. They now judge only the customers that are not known to be well.

## Results

In virtual time, a quiet site under changing traffic sends no whole entry, and plans each customer once a minute where it was 60 times (`tests/controller/rest_test.cc`).
A lighter copy of the site of `leader_idle_share`, with a hold time of 90 s and on four shared cores, then took 0.15 of a core. Half of that went to the lab's questions and the metrics, which looked for the unwell customers six times in each status. They now do so once.

## What it costs

Three walks of all customers are left: the sweep's and the dating of outages, once a second, and one for each reader of the status or the placements. A node keeps its last entry for each customer, about 100 bytes.
In a site of fewer than three racks no customer is ideally placed, so each change of a node has all planned once, and the status judges all.
