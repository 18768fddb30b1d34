# Passing a full table

Topic: routes. Changed prefixes are logged in the form that BGP sends, so that passing them to 28 peers is mostly copying.

## The problem

900,000 routes must go in from one peer and out to another in half of BIRD's time, and out to 28 in a quarter of FRR's,
with a shadow, on one core for each node. [docs/performance.md](performance-runs.md) has the setting and the last
results.

We expected the trouble to be in waiting: for the shadow before each ACK, for TCP's windows, for the limit on control
packets. It was not. In the first run on real processes the owner was busy for 95% of the time with one sink, and 85%
with 28. No segment was dropped. So it was a matter of CPU, on the owner and on the I/O node.

## What was changed

**Logged prefixes stay in the form that BGP sends.** The log held them in a compact code. For each of 28 peers they were
decoded, copied twice and encoded again; decoding was the top of the profile. Now a change is packed once, and unless
the peer's policy tells its prefixes apart, it is sent by copying. That costs 1.5 bytes a route of resident memory after
a fan-out, presumably because a larger log leaves more holes among the table's nodes.

**Runs of datagrams go to the kernel as one** (`UDP_SEGMENT`). A fan-out is 250,000 full segments, each in a VXLAN
datagram of its own, and the I/O node spent nearly all its time in the kernel. A peer is now given 1,024 prefixes at a
turn instead of 512, so a run is about ten segments.

Both together, in alternating runs on an idle 32-core machine. They were not timed apart there.

| seconds | before | after |
| --- | --- | --- |
| to 1 | 0.98, 1.08, 1.15 | 0.92, 0.95, 1.01 |
| to 28 | 4.65, 4.34, 4.60 | 2.96, 2.95, 2.68 |
| the owner's CPU | 3.88, 3.97, 4.11 | 2.91, 2.92, 2.62 |
| the I/O node's CPU | 4.22, 3.82, 4.06 | 1.90, 2.06, 1.82 |
| BIRD, to 1 | 2.30, 2.27, 2.00 | 2.21, 2.38, 2.12 |
| FRR, to 28 | not run | 13.7, 15.7, 12.6 |

The first row's ranges overlap, so that is no proven gain. Before, one of the three runs missed the goal, at 0.58 of
BIRD's time.

**What failed.** Fetching the trie's levels one at a time, each behind a lookup in the pools, to overlap their cache
misses: 214 to 266 ms for an import, against 203 to 302 without (four runs each, in turn, on a busy machine). It was
taken out. What is left is a flat profile. Nothing but `memmove` has more than 8%, and the kernel has 18%.

[Peers that come afterwards](first-feed.md) and [an idle customer](idle-sandbox.md) have entries of their own.
