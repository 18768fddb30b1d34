# Knowing what each peer was sent

Topic: routes. What each peer was sent is derived from a log of changes, not stored.

## The problem

A customer has up to 30 peers. Storing what each was sent, at even 12 bytes a route, would be 336 bytes a route for 28
full feeds, against a budget of 48 for everything. Yet a peer must get only real differences: the lab counts a duplicate
announcement or a needless withdrawal as a failure. A peer that reads 10 kB/s must not hold up the others or use
unbounded memory. And a copy of the table must send the very same bytes as the original.

## Options

Only the last was built. The others were rejected by argument.

- **A stored Adj-RIB-Out.** Exact and simple, but for the sum above. Sharing one among peers with the same policy helps
  until one is slow.
- **A bit for each route and peer,** saying "sent". It prevents needless withdrawals, but cannot tell whether new
  attributes look the same to that peer, and needs a queue of changed prefixes as well.
- **Update groups that move in step.** The slowest member sets the pace, or groups split and merge, which is state that
  a copy must match.
- **Derive it.** Log each change of best path with the old path and the new. What a peer holds for a prefix is then
  always its view of one known path, and a peer that is up to date costs nothing for each route.

## How it came out

`docs/routing.md` has the mechanism. The decisions inside it:

**The log is in order of arrival,** so UPDATEs leave as well packed as they came: 150,187 in, 150,189 batches out (two
are default routes).

**Its bound grows with the table.** A fixed small bound would push a peer that is merely slower than the sender into its
backlog, which is in prefix order and so packs badly. At 16 bytes a prefix, a whole well-packed table fits, but only
once. A table that comes from two reflectors changes many routes twice, and `gate-silent` then took 20 to 65 s to
converge in some runs. At 32 bytes it took 6.8 and 7.5 s.

**A backlog entry goes when the prefix returns to what the peer has.** Otherwise prefixes that come and go would fill it
without end.

**Sharing is a cache, not a group.** What a view makes of a path is cached by the two of them. The cache holds no
references and decides nothing, so a copy with a cold one behaves the same.

**Sweeps stack.** If the policy changes again in mid-sweep, finishing the old sweep first would go on sending routes
that the operator has just forbidden. So the peer's prefixes are cut into stretches, each with its own view. At first
a ninth sweep waited, [which was unsafe](take-away-first.md).

**Each policy knows the longest prefix that it can accept.** A peer that gets only a default route is stepped past other
changes as they are logged, and never wakes.

## Figures

`build/bench/routing_bench --benchmark_repetitions=3`: 900,000 routes, BGP's real renderer, no parsing or TCP. CPU time
on a fully busy 2.3 GHz VM; medians.

| | ms |
| --- | --- |
| import alone | 224 |
| and out to 1 peer | 299 |
| to 28 peers with one view | 756 |
| to 28 that get only a default | 249 |
| to 1, with a prefix policy both ways | 418 |
| to 28, likewise | 1,262 |
| first feed of a table that is already there, to 1 | 365 |
| to 28 | 2,613 |
| flush, with the withdrawals to 1 (longest slice 0.11 ms) | 610 |
| new import policy that changes every route (longest slice 0.27 ms) | 1,091 |

The first version took each prefix on its own as soon as a policy looked at prefixes at all: 2,078 ms for the 28. Most
UPDATEs match the same terms throughout, and checking that first gave 1,249 in the next run.

## What is poor

**A sweep packs badly:** 563,330 batches for those 150,187 sets, as it goes in prefix order and groups only the 512
prefixes in hand. The first feeds above were sweeps; they [no longer are](first-feed.md). A route refresh and a new
export policy still are.

**A sweep waits for the log.** It compares with the table as it is, so it runs only when the peer has read all changes.
A peer that keeps falling behind overflows into a backlog, and then the sweep goes on. One that reads exactly as fast as
changes come, without ever catching up, would wait.

## How it is checked

`tests/routing/random_table_test.cc` keeps a real Adj-RIB-Out for each peer through random announcements, restarts,
refreshes and changes of policy. It fails on any duplicate or needless withdrawal, and compares the result with a model
that recomputes everything.

To see whether those tests can fail, 18 faults were put by hand into export, best path, upkeep and copying. They
caught 16. One that they missed lost a refresh queued behind eight sweeps; it now has a test. The other removed a guard
that only a hostile copy stream can reach.
