# Placement

Topic: controllers. Greedy, the largest first, by a cost with no weights to tune.

## The problem

Each customer needs an owner, a shadow and a gate. Tables differ by a factor of 18,000 and traffic by as much, and the
two are unrelated. Racks must differ, no host may run out of memory, bundles fill only if a host has few gates, and a
drain takes as long as its busiest target.

## The rule

Greedy, the largest customer first: filter, then racks, then a copy that exists already, then cost. A solver was not
tried. Decisions come one at a time and must be explained in a line ("no host has 96 MB free").

The cost is the growth in the sum of squares of each resource, measured in its mean. So the customer's own size weighs
the resources, and there are no weights to tune: a full table goes by memory, a busy branch by load. A shadow's load is
counted against the other shadows of the same owner, since they all wake together.

## Trials

All in `tests/controller`, in virtual time, with scripted hosts that take 40 MB/s each and step every 20 ms. They
compare rules; they do not predict a real drain, whose sources are paced too. Each row is one deterministic run with one
constant or term changed.

| 600 customers, 20 hosts, 6 gates | pairs of host and gate |
| --- | --- |
| the lightest gate | 80 |
| **a gate that the owner has already, while within 20% of the lightest** | 22 |

| draining 150 sandboxes, ten of 45 MB, to six hosts | ms |
| --- | --- |
| 2 copies at once for each host | 3,363 |
| 12 at once | 2,651 |
| 12 small and 1 large | 2,605 |
| **12 small and 2 large** | 2,532 |

Separate limits for small and large copies gain little over one limit of 12 here. They were kept because a single limit
lets twelve full tables share one host's pace, so that all stay unfinished, and buffer their journals, for the longest
time. That is argued, not measured.

| cost includes the bytes still to arrive | the drain above | a drain beside one empty host |
| --- | --- | --- |
| no | 2,517 | not done at 4,000 |
| **yes** | 2,532 | 2,360 |

That term looked useless until the second trial. Balancing memory alone sends every table to the emptiest host, which is
exactly the state of a site in the middle of patching.

## What went wrong

**Gates were balanced against the mean.** Keeping a gate "while within 20% of the mean" bounds the heaviest but not the
lightest. One gate was left so empty that the rule for refilling returned gates set off five moves after an ordinary
start. Comparing with the lightest bounds both.

**Refilling by load.** Rejected on paper: one flooding customer would make every other gate look idle, and move its
quiet neighbours at the worst moment. Refilling goes by the number of customers; only a choice that must be made anyway
goes by measured load.

**Mending racks, twice.** While a rack is cut off, its customers are rebuilt in the other two. When it comes back, it is
the third rack for everyone. Measured with `perch-lab` and 200 customers, one run each:

| mend by | shadows copied | gates moved | result |
| --- | --- | --- | --- |
| the shadow first | 190 | 10 | many copies, and the rack's gate stays nearly empty |
| the gate first, as it needs no copy | 1 | 199 | one I/O node carries the whole site |
| **the gate until it has its share, then the shadow** | 133 | 67 | even gates |

The second passed every test, and the lab's scenario too. It showed only because killing another I/O node then hurt
nobody.

**The first host back got everything.** To prevent that, after a loss of power the leader waits 700 ms after each
arrival, up to 3 s, while other nodes are still missing. The first version then rested for 3 s, to bound what a flapping
node can cost. When I/O nodes came up five seconds before the hosts, the hosts arrived in the rest. Now each node counts
as arriving only once in 10 s.

## Later

At first nothing moved for the balance of load. [following-load](following-load.md) changed that.
[patching-a-busy-site](patching-a-busy-site.md) added sessions to the cost.
