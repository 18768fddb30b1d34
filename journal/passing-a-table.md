# Passing a full table

## The problem

900,000 routes must go in from one peer and out to another in half of BIRD's time, and out to 28 in a quarter of FRR's, with a
shadow, on one core for each node. [docs/performance.md](../docs/performance.md) has the setting and the last results.

We expected the trouble to be in waiting: for the shadow before each ACK, for TCP's windows, for the limit on control packets.
It was not. In the first run on real processes the owner was busy for 95% of the time with one sink, and 85% with 28. No
segment was dropped. So it was a matter of CPU, on the owner and on the I/O node.

## What was changed

**Logged prefixes stay in the form that BGP sends.** The log held them in a compact code. For each of 28 peers they were decoded,
copied twice and encoded again; decoding was the top of the profile. Now a change is packed once, and unless the peer's policy tells
its prefixes apart, it is sent by copying. That costs 1.5 bytes a route of resident memory after a fan-out, presumably because a
larger log leaves more holes among the table's nodes.

**Runs of datagrams go to the kernel as one** (`UDP_SEGMENT`). A fan-out is 250,000 full segments, each in a VXLAN datagram of its
own, and the I/O node spent nearly all its time in the kernel. A peer is now given 1,024 prefixes at a turn instead of 512, so a run is
about ten segments.

Both together, in alternating runs on an idle 32-core machine. They were not timed apart there.

| seconds | before | after |
| --- | --- | --- |
| to 1 | 0.98, 1.08, 1.15 | 0.92, 0.95, 1.01 |
| to 28 | 4.65, 4.34, 4.60 | 2.96, 2.95, 2.68 |
| the owner's CPU | 3.88, 3.97, 4.11 | 2.91, 2.92, 2.62 |
| the I/O node's CPU | 4.22, 3.82, 4.06 | 1.90, 2.06, 1.82 |
| BIRD, to 1 | 2.30, 2.27, 2.00 | 2.21, 2.38, 2.12 |
| FRR, to 28 | not run | 13.7, 15.7, 12.6 |

The first row's ranges overlap, so that is no proven gain. Before, one of the three runs missed the goal, at 0.58 of BIRD's time.

**What failed.** Fetching the trie's levels one at a time, each behind a lookup in the pools, to overlap their cache misses:
214 to 266 ms for an import, against 203 to 302 without (four runs each, in turn, on a busy machine). It was taken out. What is
left is a flat profile. Nothing but `memmove` has more than 8%, and the kernel has 18%.

## Peers that come afterwards

A peer that connects to a table already there is fed by a sweep in prefix order, which packs poorly: 563,000 UPDATEs instead of
150,000. It also visits paths at random, so it waited for memory three times a route. Prefetching took one such feed from 1.12 to
0.64 s in `speaker_bench` (one run each). It did nothing for 28 in step, 8.3 against 8.4 s, since the first warms the cache for the rest.

CPU seconds on real processes, on a busy machine (`scripts/bench --only first_feed,first_feed_rivals`):

| | Perch's owner | UPDATEs each | the rival | UPDATEs each |
| --- | --- | --- | --- | --- |
| 1 peer | 0.87, 0.60, 0.55 | 563,000 | BIRD 2.9, 3.2 | 899,000 |
| 28 peers | 15.6, 12.2, 13.8 | 564,000 | FRR 37.7, 39.3 | 150,000 |

That beats the rivals, but is five times what the same table costs when it is passed through. **The better design is not built.**
It would gather the table once, by path, into a snapshot that late peers read as they read the log. The snapshot must be exact
as of one place in the log, so a route that changes while it is gathered must be set aside first. It must travel with copies. And
every change would wait behind the whole feed, where now only those ahead of the sweep do.

That wait is the other open fault. A change to a prefix that the sweep has not reached is sent when the sweep gets there, which in a
paced recovery can be over a minute. Sending it at once needs a set, for each peer, of prefixes sent early.

## An idle customer

We had taken the heap of one sandbox, 69 kB in `sandbox_bench`, for the figure to bring under 64. What a host really grows by for
each of the lab's idle customers was 97 kB: they have policies, the allocator rounds up, and the host keeps its own state.

A heap profile put 10 kB of that in compiled policies, over half of it in RE2. Customers with equal policies now share one compiled form,
which gave 84 in the next run. A customer whose policies are its own gains nothing. **The goal is missed.** What remains, in kB a
copy, by sampling and from the sizes of the structs:

| config: neighbours, circuits, policy terms | TCP and BGP for 30 sessions | the table's peers | routes, paths, sources | forwarding | the host's own | partly filled pages |
| --- | --- | --- | --- | --- | --- | --- |
| 19 | 19 | 8 | 14 | 6 | 4 | about 10 |

No one part is large. Trimming each struct to the allocator's next size and packing the policy terms would, by estimate, give 73.
