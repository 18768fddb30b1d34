# One fleet on the command line

Topic: operating. `perch` races each site's controllers, gives a site 1.2 s, and is the one that compares sites' numbers.

**Problem.** `perch` spoke to one site. It must show twelve within 2 s, and not wait for one that is unreachable. Its
client did the opposite on purpose: it tries one controller after another, 1 s each, and for 5 s in all, to outlast an
election.

## Asking

Argued, and only the last built:

| option | why not |
| --- | --- |
| A service that gathers all sites | One more thing to run, which grows with the fleet and holds every token. |
| One deadline for the whole request | A healthy site with a long answer would be called unreachable. |
| The real request to all three controllers | Three listings for the leader to make. |
| **Race a cheap question, then ask the winner** | One more round trip. |

The question is `whoami`, which only a leader answers. The controllers start 0.1 s apart, so a healthy site sees one.
Only this step has the deadline, 1.2 s: the largest that leaves time to print 30,000 rows within 2 s. Refusals and "no
leader" end it sooner. A site that dies between the two steps still costs the 10 s of an ordinary request.

The page now does the same. It used to give each controller 2.5 s in turn, and called a site unreachable after 4 s.

## Measured

`scripts/bench --only fleet`: 12 sites of 2,500 customers with 30 sessions each, 36 controllers with their etcd, 36
hosts, on one shared 32-core machine. Sandboxes were real and shadowed, but no router opened their sessions, and there
was no delay between sites. The silent site's controllers were stopped with SIGSTOP. Each figure is the slowest of three
tries, and the ranges are over three runs.

| seconds | all up | one silent |
| --- | --- | --- |
| `status`, `nodes`, `find NAME`, `show peers` by bare name | 0.05 to 0.08 | 1.22 to 1.25 |
| `events` | 0.10 to 0.12 | 1.26 to 1.27 |
| `check` | 0.20 to 0.27 | 1.33 to 1.35 |
| `get customers`, 30,000 rows, as text or JSON | 0.37 to 0.44 | 1.44 to 1.50 |
| the page: fleet, customers, search, a site | 0.15 to 0.33 | 1.31 to 1.37 |

| the busiest leader, without its etcd | cores |
| --- | --- |
| left alone | 0.09 to 0.14 |
| an open page, and `get customers` every second or so | 0.11 to 0.16 |
| one client listing that site without a pause (two runs) | 0.38 to 0.39 |

The guess was that listings would need paging or a cache. They did not. But `apply --wait` and `patch` could list ten
times a second, so their pause now grows with the time that a look takes, up to 0.5 s. Several clients that list without
a pause would pass half a core; nothing limits them.

## Collisions

What controllers hand out [holds the site's number](site-cells.md). That leaves the numbers and pools of the sites
themselves, and whatever is written by hand.

| option | |
| --- | --- |
| Forbid identities written by hand | The only way to make a collision impossible. But a carrier that migrates customers must keep their RDs. |
| Controllers ask each other | A site would need another to change its config. |
| **`perch` compares before it stores** | Sites stay apart. It has gaps, which [fleet.md](../docs/fleet.md#collisions) lists, and `perch check` finds what falls through. |

It refuses only collisions that the file would add, so an old one blocks no other work.

A shared route target is the one collision that is also a feature, and the two look alike. We take the same customer
name in both sites as intent, and ask for `--share-targets` otherwise.

### What a site can rule out alone

We came back to ask whether each site could own a range, so that its controllers need no `perch`. This was argued; the
first two rows were then built.

| | can a site tell? |
| --- | --- |
| an address | Yes: it must be in the site's own pool. Before, any of the core subnet would do, and sites may share that. |
| an RD that another site hands out | Yes: it holds that site's number. |
| two hand-written RDs | Only if each site were given a range of them. But they are written by hand to keep what a customer had before, and old RDs were not numbered by site. |
| a route target | No. A VPN that spans sites must use one target in several, and an extranet imports another customer's. Only the operator knows which is meant. |
| the site's number and pool | No. Any scheme of ranges rests on someone giving them out once. |

So with distinct numbers and pools, no client can make addresses collide, or a hand-written RD collide with one that is
handed out. Whoever wants the same for all RDs and targets writes none by hand.
