# How routes are stored

Topic: routes. One burst trie is both route index and forwarding table, chosen from four that were built.

## The problem

A copy of a 900,000-route table may take 48 bytes a route, with its forwarding table and its routes before policy. BIRD
takes 144 with no forwarding table. The same code must keep 50 routes in a few kilobytes, as most customers are that
small, and find a route well inside the 500 ns that a packet has at 2 million a second. Copies, flushes and sweeps must
be able to stop and go on while the table changes, so it has to be walked in an order that is the same in every copy.

All figures here are CPU time on a 2.3 GHz Xeon VM that other builds kept fully busy, medians of three unless it says
otherwise. Times that wait for memory moved by a third or more from one minute to the next; sizes did not. Tables are
drawn from libloc-database's real prefixes and origins, with made-up paths: 900,000 routes in 150,187 attribute sets.

## The lookup structure

Four were built. Each maps an IPv4 prefix to eight bytes. `ninja -C build lookup_experiment`, then
`build/experiments/lookup_experiment --benchmark_repetitions=3`. Each lookup waits for the one before and goes to
another table, and every prefix is equally likely, which is as bad as it gets for the caches.

| | burst trie | hash for each length | binary Patricia | B-tree and 16-8-8 arrays |
| --- | --- | --- | --- | --- |
| bytes a route, 50 routes | 42 | 23 | 97 | 6,297 |
| 5,000 routes | 41 | 28 | 96 | 871 |
| 900,000 routes | **12** | 20 | 87 | 53 |
| lookup, ns: 75 tables of 50 | 30 | 42 | 73 | 41 |
| 75 tables of 5,000 | 191 | 112 | 816 | 436 |
| one full table | **98** | 252 | 1,391 | 125 |
| ten full tables | 329 | 442 | 3,633 | 286 |
| insert, ns: a full table | 81 | 48 | 783 | 417 |
| withdraw and announce, ns: one full table | 314 | 115 | 2,216 | 3,639 |
| can be walked in order | yes | no | yes | yes |

**Chosen: the burst trie** (`src/routing/trie.h`), as both the route index and the forwarding table. It takes an octet a
level, with bitmaps and packed arrays, and keeps any subtree of up to eight prefixes as a sorted array.

- The arrays of 16, 8 and 8 bits are the textbook answer for speed. They bought little or nothing: at 50 MB a table they
  miss the caches as often as the trie does. They alone are over the whole budget, and cost an idle customer 300 kB.
- The hash was better than expected: the cheapest to update, and the best at 5,000 routes. It lost because it has no
  order, which every resumable walk needs, and because it rehashes all at once. Its cost also grows with the number of
  lengths in use, and IPv6 has many; that was not measured.
- Mid-sized tables are the trie's weak spot: 5,000 prefixes scattered over the Internet are nearly all buckets of one or
  two.

## What a prefix points to

Sources, attribute sets, paths and lists of paths are interned and named by four bytes. Three choices were argued, not
built both ways:

- A path keeps the attributes **as received, and the edit** that import made. A policy makes few distinct edits, so
  keeping the routes before policy costs nothing. The price is applying the edit at each export.
- ORIGINATOR_ID and the cluster list's length are kept with the source, not the attributes, so two reflectors share one
  set.
- The trie's value names the next hops beside the path. That is four more bytes a route, and saves forwarding a cache
  miss.

`build/bench/routing_bench --benchmark_filter='memory|small'`, with an import policy and two peers fed:

| resident bytes a prefix | glibc | jemalloc | after withdrawal |
| --- | --- | --- | --- |
| 900,000 IPv4 | 33 | 35 | under 0.1 |
| the same from two peers (1,800,000 routes) | 53 | 56 | under 0.1 |
| 177,000 IPv6 | 57 | 50 | under 0.5 |

The last column is after `malloc_trim`, or with jemalloc's decay off. IPv4 meets the 48 and IPv6 does not: its prefixes
are sparser, and a key in a bucket takes 32 bytes.

Fifty routes, nearly all with attributes of their own, take 9.8 kB with 3 peers and 19.6 kB with 30. The first version
took 12.0 and 30.4, which put an idle sandbox over its 64 kB. Three changes made together won that back: peers share
equal rules and views, a pool of under 96 values has no index, and a lone next hop is read from its source instead of
being interned again.

## Lookups wait for memory

With ten full tables a lookup is a chain of cache and TLB misses. Two things shorten it.

A link carries the size of the node that it points to, so a search can guess which cell it needs and fetch it together
with the bitmaps. Three runs each, in turn: 245 to 303 ns with the guess and 357 to 386 without; on one table 92 against
107 to 160.

`Table::prefetch` lets a batch of packets wait side by side. With 32 to a batch, ten full tables took 148 ns against 337
in one run, and 244 against 442 in a busier minute (`routing_bench --benchmark_filter=lookup`). It does nothing for
IPv6, 378 against 338, where the misses are on the way down and not at the end. Huge pages
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gave 131 and 322 just after the busier run, which is within the noise of the
quieter one: not proven.

## Wrong guesses

- **Most of the first prefetches did nothing.** g++ 12 takes a function that only calls `__builtin_prefetch` for one
  without effect, and drops the call. The sign was that batches made no difference (431 against 480 ns). With
  `base/prefetch.h`: 148 against 337.
- **A threefold gain that was not there.** Lookups seemed to fall from 472 to 183 ns. The benchmark chained them through
  the number of next hops, which a change had turned into a predicted branch, so they overlapped. Chained through loaded
  data, they had not moved.
- The plan was 200 ns a route for import and export together. It is 330: 250 in and 80 out. The profile is flat, with
  the trie at about a quarter.

## Known limits

A change to a prefix costs time in proportion to its paths. Only a reflector can give a prefix many, one for each RD.
That was not measured beyond two.
