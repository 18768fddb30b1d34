# Patching

Topic: operating. Racks take turns, drains favour patched hosts, and refilling comes last.

## Needless moves

A drain spreads its customers over all the other hosts, because that is fastest ([placement.md](placement.md)). In a
rolling patch most of those hosts are about to be drained themselves.

Measured in `tests/controller`, with scripted hosts in virtual time: 360 customers, 12 hosts, two at a time, one run for
each cell. Each cell gives the moves of owners and gates, and then the copies made. All ended with 29 to 31 owners on
each host. The least possible is 480 moves.

| | a rack for each host | three racks |
| --- | --- | --- |
| refill after every step, a rack at a time | 720; 1,440 | 720; 1,440 |
| refill at the end, a rack at a time | 678; 1,224 | 720; 1,440 |
| the same, with drains favouring patched hosts | | 720; 1,440 |
| refill at the end, the racks in turn | 683; 1,218 | 720; 1,291 |
| **the same, with drains favouring patched hosts** | 520; 1,018 | 540; 1,080 |

Two guesses were wrong. The first was that refilling only at the end would do, as each drain would fill the empty hosts
before it: placement deliberately does not. The second was that a rack at a time is the tidy order. With three racks a
customer can only move within its own, so it went straight to the hosts that were next. Neither mend helps alone.

The favour is only a hint, in the leader's memory, up to 1.2 times the mean. What it costs in the length of one drain,
which now has fewer targets, was not measured.

## Under traffic

Twice by hand, on `perch-lab up` with two sites of ten nodes, 60 customers and 2,000 packets a second, restarting each
node by SIGTERM. Both runs had no reset and no failed move. The first took 22 s, with nothing reordered; the lab counted
409 packets lost, as many as were under way when the nodes were stopped before the lab. The second, stopped in the right
order, took 44 s and lost none of 1.2 million, but reordered 1,430. A node waited for a core for half of that run, and
the cause was not examined.

## Refill is asked for

Balancing owners all the time was rejected on paper: a host that crashes and returns would at once be given customers
again, and in a patch it is the first row above. A refill is a mark on a node, like a drain. It goes by the number of
customers and not by their load, for [the same reason as with gates](placement.md#what-went-wrong). A move needs its
source above the mean and its target below, so the refill ends by itself.

## Where the patch keeps its place

In a file beside the operator, not in etcd. The command runs on the operator's machine anyway, one patch spans sites,
and nothing unsafe follows from losing the file: every step asks the site again. The price was that two patches did not
know of each other. A patch has since come to [claim its site](late-retries.md#one-patch-at-a-time).

## What counts as a broken promise

The leader cannot tell a customer's own reset from one that we caused, so any stops the patch unless the operator allows
some. Protection is allowed to lapse for 5 s, as every handover leaves the shadow an epoch behind for a moment; that
figure is a guess. A failover is shorter than the time between two looks, so the nodes' incarnations are watched too.

## SIGTERM

A node could have called `POST /v1/drain` on itself. That needs a token on every host, and leaves a mark that somebody
must remove after the restart, without removing an operator's. Instead each report says that the process is leaving. The
leader stores nothing, a new leader hears it in the first report, and the next process does not say it.
