# Standing shadows, or graceful restart alone

Topic: failures. Every customer has a shadow. Graceful restart alone was built too: it is cheaper, but resets every session.

## The problem

When a host dies, its customers can come back in two ways. A shadow on another host takes over their TCP connections. Or
a fresh sandbox connects again, and the peers, who kept our routes meanwhile, send their tables (RFC 4724). Perch needs
the second anyway, for when both copies die. Is the first worth a second copy of everything?

## The trial

`experiments/no_shadows` has a patch of 33 lines by which the controller never places a shadow, and a script that plays
`crash-80.yaml` on either build: 380 customers with 30 sessions each, eleven of them with full tables, 480,000 packets
and 5,000 route changes a second, on eight hosts.

## What shadows cost

Ten seconds with no fault (`run with rest`, `run without rest`); alternating runs on an idle 32-core machine.

| | with shadows | without | ratio of medians |
| --- | --- | --- | --- |
| hosts' CPU seconds, forwarding included | 38.3, 40.9, 37.9 | 23.6, 24.9, 25.8 | 1.54 |
| hosts' memory, bytes a route | 118, 118, 118 | 59, 58, 59 | 2.01 |
| route delay at p99, ms | 2.9, 3.2, 2.9 | 1.9, 1.9, 2.2 | 1.53 |
| longest route delay, ms | 11, 18, 22 | 21, 17, 12 | no difference seen |
| cold start, s | 33.1, 30.1, 31.2 | 23.4, 26.4, 24.7 | 1.26 |
| I/O nodes' CPU seconds | 19.0, 20.9, 19.5 | 18.4, 19.2, 19.9 | no difference seen |

So twice the memory, half as much CPU again on the hosts, and a millisecond. A shadow does all of its owner's BGP work:
in passing a full table to 28 peers it used 2.5 s of CPU beside the owner's 2.9.

## What they buy

Host-0 is killed, with 80 customers and 10 million routes (`run with crash`, `run without crash`). One run each, on a
machine so overloaded that both lost packets for customers that no fault had hit. The counts stand; the times are only a
guide.

| | with shadows | without |
| --- | --- | --- |
| sessions reset | 0 | 2,400 |
| updates to the backbone | 0 | 19.6 million |
| updates to customers' routers | 0 | 19.6 million |
| until all is recovered | 2.7 s | 71 s |
| longest route delay | 11 s | 71 s |
| wrong routes at the end | 0 | 0 |

The forwarding gap meant nothing in those runs, at 5.0 s with shadows and 2.4 s without. On an idle machine the first is
`crash_gap_ms` in [docs/performance.md](performance-runs.md); the second was not measured there.

## The choice

Shadows. Graceful restart keeps the routes in the peers, but nothing forwards until the replacement has learned the
table again, and that takes longest for the largest customers. It also needs every customer's router to support it.
Shadows have a second use as well, which was not measured here: a drain can copy from the shadow, or hand over to it
with no copy at all.

A choice for each customer was not built. Small customers cost the least to shadow and recover soonest without one, so
it would save little; the memory is in the full tables, which need it most.
