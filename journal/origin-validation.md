# Origin validation, with the data once on a host

Topic: routes. Each host loads the RPKI's data itself, on a second thread. An owner writes its verdicts into the journal, and routes keep them while there is no data.

A review found that an Internet customer or a transit router could announce any origin, and could leave its own AS out of the path. The RPKI has about 800,000 entries, far more than a
typical sandbox has routes. And a shadow must equal its owner to the byte, though two hosts never have the same data at the same instant. The designs were argued, not raced; the figures are of the one that was built.

## Where the data is, and how a shadow stays equal

| option | verdict |
| --- | --- |
| Each sandbox has its own session to the cache, as journalled TCP. | Deterministic for free. But it is 26 MB in every copy, a longer move, and a session at the cache for every customer. |
| The journal names a serial number, and the shadow looks up the same version. | Hosts would keep old versions, and a shadow whose host lacks one could not replay. A lost cache would cost customers their protection. |
| A route is stored as pending, and a later input brings its verdict. | No lookup happens inside an input. But a pending route needs a queue, and End-of-RIB, recovery and a replaced route must all wait for it. |
| **The owner looks up during its slice of work, and the answers go into that input.** | A follower is asked the same questions in the same order, so it needs only the answers: two bits a route. The input is written after it is applied, and not before. |

The verdict fills a byte of padding in a path, so a route takes no more memory. The work input also has a digest of the data. When that changes, a walk asks again for every route of a validated peer.
Hosts with the same entries have the same digest, whatever their caches' serial numbers, so a move starts no walk.

That walk is not the table's usual one (`routing/upkeep.h`). That one counts as revising, during which no packet passes from one PE to another, and an Internet gateway would have dropped its customers' mutual traffic at every change of the RPKI.
It is not enough to compare the digests at the walk's start and end, as a change can be undone in between; any change during a walk asks for another.

## When there is no data

RFC 8210 has a router discard data that has expired, after which every route is "not found". Here that would also happen whenever a sandbox moved to a host that had been restarted while the cache was away, and every filtered hijack would be announced at once.
So with no data a route keeps its verdict, and so does a new announcement of the same prefix and origin by the same peer. The price is that a route whose ROA is mended during the outage stays filtered.

A route that is really new can only be guessed at. It is accepted, since a dead cache must not take a customer off the Internet. It is called `unverified` and not `not_found`, so that a policy can choose otherwise.

A host that has just started is different: its data is seconds away. Until then a validating sandbox does no long work, so UPDATEs wait in TCP and no new state is needed. That also holds up its withdrawals,
and in a patch the host that has just returned is the next drain's target. So the leader names the caches in `Lead`, before any customer is assigned, and `perch patch` waits for the load.

## The defaults

- The first AS is checked wherever routes can reach the Internet, or origins are validated. Internet access came after 0.1.0, so no stored config changes its behaviour. In a private VPN a forged path harms only its own customer, and a route server there would lose all its routes at an upgrade.
- An Internet customer's sessions also carry its VPN, which may use addresses that somebody else has signed. So by default only its public prefixes are validated.
- Most such customers have a private AS, and their ROA names the provider's. A plain reading of RFC 6811 would filter them all. Nor does a ROA allow the /32 of a blackhole. Both have [an exception](../docs/origin-validation.md#verdicts).

## Costs

On three cores of a machine whose load was about 100, so times are indicative. `scripts/bench --only rpki` loads 800,000 synthetic entries from StayRTR, whose own speed sets the 11 s that both took. One run:

| | CPU | memory |
| --- | --- | --- |
| a Perch host | 1.4 s | 28 MB |
| BIRD 2.0.12 | 5.5 s | 86 MB |

At first a host took 4.1 to 4.5 s, though building the table takes 0.1 s: its thread woke for every small segment. It now pauses for 2 ms after a short read.

`build/bench/rpki_bench`, with those entries and 1,000,000 routes in random order, two runs each:

| | one sorted array | with an index of every eighth entry |
| --- | --- | --- |
| import without validation | 0.35 to 0.37 s | 0.31 to 0.52 s |
| import with it | 1.57 to 1.63 s | 0.94 to 1.18 s |
| judging all routes again | 0.59 to 0.62 s | 0.45 to 0.58 s |
| applying one change to the data, on the second thread | 7 ms | 6 ms |

The verdicts add 250 kB to the journal. The index was kept. Two things would gain more, and were not built: overlapping the lookups of one UPDATE, which probably wait for memory, and walking only the prefixes under the entries that changed.
