# Less for each event

Topic: routes. Borders and busy customers keep to the tick, a quiet customer is served at every second one, and routers with one view share their UPDATEs.

## The problem

With [ticks](hosts-run-by-ticks.md), hosts behind borders still took 0.65 of release 0.2.1's CPU at peak and 0.38 at rest, for goals of 0.3 and 0.2. The profile was flat, so we counted events.
This is a sixth of `full-site` with borders, 1,600 changes a second and no data, on four cores of a busy machine. The hosts took 1.3 cores.

| kind of event | a second | % of hosts' time |
| --- | --- | --- |
| rounds, with their system calls, TLS and seals | 4,700, of which 500 are beats | 33 |
| a customer's slices of routing, at the owner and the shadow | 1,300, which make 32,000 segments | 15 |
| segments that arrive: policed, queued, taken and replayed | 43,000, three quarters of them bare ACKs | 16 |
| the borders' routing | 1,050 slices | 9 |
| journal, publishing and agenda | 6,000 batches | 10 |

**The borders never ran by ticks.** A burst of two segments has no PSH on its first, which was taken for a table, and so did a full queue. Either let all of a sandbox's inputs go out of turn for 200 ms,
and a border always had one or the other. Each of its 1,300 batches a second then woke its shadow, and the answer woke the border.
At rest, each ARP request and reply had a round and a batch of its own. The reply also took the queued keepalives along, in a hurried batch.

## What each step gave

Each pair ran side by side, once, with 200 customers at peak and 400 at rest. The machine's load was 60 to 100, so a difference under 5% means little.

| step | hosts' cores, before and after | |
| --- | --- | --- |
| TCP pushes every segment of a short burst, a full queue begins no exchange, and steps are timed by the wall | at peak 0.91, 0.70 | The hosts slept 950 times a second for 2,100. |
| Routers with one view share a pull | at peak 0.71, 0.66 | |
| A quiet customer is served at every second tick | at rest 0.35, 0.31 | With the row above, and a smaller `Peer`. |
| ARP's routine waits for the tick, and no batch is hurried because a tick took several rounds | not measured alone | |
| all | at peak 0.99, 0.65; at rest 0.45, 0.33 | |

**The price.** A busy border now adds up to a tick to a route's way: 139 ms at 99%, for 115. A keepalive's ACK can take 140 ms, so Perch waits 200 ms before it first repeats one, as Linux does.
Release 0.2.1 waits 100 ms until it has measured the longer time. A dead neighbour is found up to 100 ms later.

## The whole site

Commit 5444bc39 alternately with 0.2.1, on 32 quiet cores, with borders, over five steady seconds. At peak it is `full-site` with tables of at most 50,000 routes and no drain. The commit has other work on borders too.

| | 0.2.1 | now | ratio | goal |
| --- | --- | --- | --- | --- |
| hosts' cores at peak | 14.3, 14.7, 14.6 | 5.38, 5.52, 5.39 | **0.37: missed** | 0.3 |
| routes at 99% then, ms | 39, 74, 53 | 86, 86, 90 | | |
| hosts' cores in `resting-site` | 6.13, 6.67, 6.59 | 1.91, 1.88; the script failed once | **0.29: missed** | 0.2 |
| the whole site's datagrams there, a second | 142,000 to 146,000 | 95,000, 100,000 | 0.68 | 0.33, for hosts |
| its TCP segments | 33,000 | 28,000 | 0.84 | |

An earlier pair at peak, before the last step, gave 7.9 cores under a profiler for 7.1 without this work. Both lost packets, on a machine that lost a fifth of its time to its host, and the first lost more.
On that build `machines-fail-on-one-machine` passed with seed 99703, and `slow-hosts-under-churn` with 66001 and 1, once each on 16 cores. In the latter, routes were up to 45 s late.

Of 6,000 fresh seeds of the simulator, one failed. After a one-way cut of 200 s had healed, `path_lossy` stayed for a minute, though every customer was ready. It was not traced, and the seed passes at 5444bc39.

## Tables

**Shared pulls gain little in `fanout` on four cores.** There the 28 receivers share a core and drift apart, and peers share a pull only at the same place in the log.
Sending took 1.7 times as long as reading at the owner before, and 1.1 once a pull ended where it met another peer. It took 0.44 when a copy could fill a send buffer four times over.
That kept 135 kB for a router that had stopped reading, so the limit is twice, and only for one that keeps up.

`table_vs_bird` was profiled and not changed: 0.66 and 0.73 on four busy cores, beside 0.74 and 0.65 for 0.2.1. Of the owner's time, importing is 43%, mostly misses in the trie and in the indexes of attributes and paths. Publishing to the gate is 12%, system calls 13% and exporting 9%.
Publishing is the part that the first versions did not have.

## Memory

A host with 1,100 idle customers grew by 101 kB for each. Of that, 27 were the peers, 14 the paths, 10 the table's peers, 10 the config and 13 holes.
A peer had grown from 504 bytes to 856, and 248 of those were for reflectors alone. They are now apart, and with the heap in huge pages a host grows by 93 kB, for 99 in the run before. No part that is left is large enough to halve the whole.

## Not built

| | would gain, by estimate | why not |
| --- | --- | --- |
| Four shadow hosts for each owner, not eight | an eighth at rest, a twentieth at peak | A crash would promote twice as many on each, and a drain would copy from half as many. |
| Fewer heartbeats | a seventh at rest | They are 0.39 of what 0.2.1 sent at rest, so **a third cannot be reached** while each host renews a lease at every I/O node each 10 ms. |
| A keepalive's short path | a tenth at rest | Policing, parsing and TCP are 16% at rest, with the replay. Rounds and sockets are 45%, and it would not touch those. |
| Rendered UPDATEs kept for peers that come later | a sixth of `fanout` | A hit must behave as a miss does, in every copy, so pulls would need fixed bounds. |
| Huge pages for small sandboxes | nothing: 0.70 and 0.70 | |

**Wrong guesses.** That rendering for 30 sessions was a large part: it was 6%, as the table already cached the attributes. And that each host wrote to 32 others: placement already kept most customers to eight.
