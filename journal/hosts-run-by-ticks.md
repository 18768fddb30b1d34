# Hosts run by ticks

Topic: routes. Small segments wait for a tick that all of a host's customers share, and a shadow acknowledges batches before it replays them.

## The problem

Hosts forward nothing, and took over 10 cores of `full-site`. A keepalive cost 57 µs and a route change 590. Each woke several processes and ran a long path with cold caches, at the owner and again at the shadow.

## The design

[The host's page](../src/host/README.md#ticks) has the rules, and `spec/replay.pml` the model of rule 5 at the shadow.

**The queue is in front of the journal.** A segment could have been applied on arrival, with only the batch left open until the tick. But the gate's table and every copy go by positions in the journal,
so each would have had to close that batch. A queued segment is no part of the sandbox, and nothing else needs to know of it. It has passed the policers, which bound the queue.

**A shadow's acknowledgement is one message, as before.** An acknowledgement of all that arrives would let the backlog of 80 shadows grow to their windows, 80 ms of cost each. So beyond its host's budget a shadow
replays first, and the owner need not tell the two cases apart.

**What is urgent is told by the segment alone.** A sender pushes when it has nothing more, so data without PSH is part of a table. The first try let only one segment of a quiet customer go out of turn,
but a withdrawal counts only once both reflectors have sent it.

## What it gave

A sixth of `full-site` with small tables and direct peering: 400 customers, 12,000 sessions, 5 hosts, on four cores of a machine that others kept busy. CPU time of the hosts over six steady seconds, alternately with 0.2.1.
The same run differs by 20% from one minute to the next. The later figures include the beat, credit and a follower that makes no checksums.

| | 0.2.1, cores | now | ratio | goal | routes at 99% |
| --- | --- | --- | --- | --- | --- |
| at peak | 1.51, 1.41, 1.44 | 0.72, 0.79, 0.76 | 0.48, 0.56, 0.53 | 0.25 | 78, 94, 78 ms, for 41, 45 and 8 |
| at rest | 0.80, 0.67, 0.73 | 0.34, 0.31, 0.31 | 0.43, 0.46, 0.42 | 0.2 | |

A quiet customer's change took 5.4, 8.9 and 6.1 ms at worst, in three runs of about ten changes.

The whole site, once on 32 cores and before the last two rows below: at rest and behind borders, 3.2 cores for 7.5. At peak, with direct peering and small tables, 6.6 for 9.6, and routes took 106 ms for 786.
Both runs at peak overloaded their gates and lost packets, so they say little. At rest the site sent 104,000 datagrams a second for 136,000, and 35,000 TCP segments for 33,000. **So the goals for CPU and for writes are missed.**

| each step, without data packets | hosts' cores | |
| --- | --- | --- |
| 0.2.1 | 1.69, 1.77 | |
| the queue, ticks and stored batches | 1.10 | under a profiler; nearly half was the kernel's, mostly waking |
| a tick's batches and their answers wake nobody, with the beat | 0.77 | wakes fell from 7,600 to 3,100 a second |
| no `attend` for the usual acknowledgement, and prefetching of the sandbox and its peers | | at rest 0.41 for 0.42 and 0.30 for 0.29, side by side. Placement's reading of the CPU clock, 1.5%, came with it. |
| a gate gathers a busy customer's UPDATEs | | the hosts slept 1,250 times a second for 2,450; no gain in CPU could be told from the noise |

| tick, two runs each | hosts' cores | routes at 99% |
| --- | --- | --- |
| 20 ms | 0.87, 1.06 | 30, 35 ms |
| 30 | 0.95, 0.99 | 43, 43 |
| **50** | 0.68, 0.88 | 61, 63 |
| 70 | 0.87, 0.89 | 86, 86 |

That was before gates gathered UPDATEs, which adds up to 10 ms. Beyond 50 ms, an ACK would come after the least timeout of Perch's own TCP.

BIRD, FRR, GoBGP and OpenBGPD kept their sessions with MD5 and a hold time of 3 s, still and moving (`tests/interop/test_late_acks.py`). Only OpenBGPD's kernel repeated a segment, once in each run.

## What is left

[A later entry](less-for-each-event.md) takes this up.

The wrong guess was that ticks would leave mostly protocol work. The profile of the whole site at rest is flat. Sockets, TLS and seals are about 45%, the owner's visits to cold sandboxes 35%, and replay 6%.
A sandbox gets ten keepalives a second, so at a tick it seldom has two.

| not built | would gain, by estimate | why not |
| --- | --- | --- |
| A keepalive acknowledged from one record for each session, and applied with the next other input | a fifth at rest | It is a second writer of TCP headers, with its own MD5 and windows. A keepalive now goes through the same queue as any segment. |
| Keepalives at every second tick | a fifth at rest | The least timeout would have to be 200 ms in every Perch that a host speaks to, 0.2.1 included. |
| Policing at the tick, and not on arrival | 5% | The queue could then hold packets in transit. |

`slow-hosts-under-churn` was played once, seed 66001, before the border had been made faster. No session was reset or silent for its hold time, and routes were up to 48 s late.
**It failed:** one packet of 23 million left by a route that had been withdrawn 29 s before, and that no peer had heard withdrawn. It was not traced whether the change still waited in a border's backlog, where the lab cannot see it.
