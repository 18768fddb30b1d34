# Several pairs of borders

Topic: routes. A site can divide its customers among several pairs of borders, which join as sites do. A customer changes its pair by having sessions to both until the next has every route.

**Problem.** A border is one thread. At the brief's size it took 106 to 131 s to pass on the site's routes, where direct peering takes 24, and a recovery has 120.

## Dividing

| option | |
| --- | --- |
| Threads in a border | TCP, MD5 and the journal stay serial, at about 0.7 µs a route, and a copy stays as large. |
| Shards by RD | Every sandbox would need a session to every shard. |
| **Pairs by tenant** | Chosen. To a border another pair is another site, so its code needed no change. Most routes never leave their tenant. |

The pair is a key of the customer's config, which the controller fills in as it does an identity. So backups, diffs and rollbacks needed no code, and a move is a revision like any other.
A table of tenants in the site's config would have reconfigured every sandbox at each move.

Only a site with a second pair needs format 6. The leader used to take the newest format that all nodes speak, which would have closed the way back to 0.2.1 for every upgraded site. It now takes the oldest.

## Moving

| option | |
| --- | --- |
| One border at a time: A, and then B | A sandbox would always have two borders. But a reflector that peers only with A would lose live routes. |
| The leader orders two revisions, to join and to leave | It cannot see whether a peer has the routes, and would make revisions behind the operator's back. |
| Close the former sessions gracefully, and let timers decide | Stale routes would outvote withdrawals for 70 s, and nothing says that the next pair is ready. |
| **The sandbox keeps both, and leaves on evidence** | Chosen. One revision, no stored state, and no leader is needed to finish. |

RT constraint has no end marker for a target that is added later. So the sandbox itself compares what the two pairs have sent. A walk that began anew at each missing route would never end in a table that churns, so it waits there.

**What the model found.** With only the obvious rules, a route that got worse during the move was withdrawn by both pairs, as each preferred the other's late copy (`spec/pairs.pml`, weakening 4). Hence rule 18.

**A wrong guess.** Counting the routes of both pairs as the fewer of the two reset the sessions of a customer at its limit, since a budget is fixed for a slice while the next pair's routes arrive.

**What a tester found.** A border that was short of memory dropped 10,504 of an arriving customer's 28,000 routes, and still answered that it had passed them on. An acknowledgement by TCP says as little of another pair, so those now answer for themselves.
And a customer that was replaced in a move could withdraw no route for 60 s, as its former pair kept the stale ones; hence rule 19.
A BIRD that was stopped for 8 s while its kernel acknowledged read the former pair's withdrawals first, so a peer must also have spoken since.

**Cost.** Both pairs hold a moving customer's routes twice, so `perch spread` goes in steps of 2,048 routes for each MB of `memory_mb`. A route that is newer than the checks is not covered; see the end of `src/border/rules.md`.

## Measured

The question for a whole machine: do four pairs converge in 1.25 times direct peering's time, and drain in 3 s, when their 16 seats share hosts with customers?

| `full-site`, alternately on one machine of 32 cores, seeds 83210 to 83212 | converged, s | drain, s | route delay at 99%, ms | verdict |
| --- | --- | --- | --- | --- |
| direct peering, af2ea8cd | 32.8, 28.3, 31.1 | 1.3, 1.4, 1.7 | 9, 9, 12 | all pass |
| four pairs, 3d0ca25c | 41.5, 52.4, 48.3 | 2.9, 2.3, 2.2 | 74, 148, 213 | one passes; two lose 1.5% and 2.8% of the packets |

So the drain is met, and convergence is not: it takes 1.55 times as long. No session was reset and no route was wrong. The losses were not traced. The first that each run names is within 5 s of the load's start, long before the drain,
where a run with one pair had a gate that was overloaded until the leader relieved it.

The start is no longer bound by one thread, but by the machine, which also plays the gates and the peers. On a slower one (seed 83102), the borders' hosts computed for 59% of the start and waited for a core for 27%.
There four pairs took 49.8 s and direct peering 57.4, and both lost packets. `double-site` brought up its 150,000 sessions there, and still awaited 11.6 million routes when it was stopped after 230 s.

All 2,479 clients with 7 million routes, on 12 pinned hosts, converged in 15.7 s behind four pairs and drained in 1.5 s. That is one run.
