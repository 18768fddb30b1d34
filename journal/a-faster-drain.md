# A faster drain

Topic: routes. A table's pools are copied in the order in which they lie in memory, and copies are bounded by a window that they share, not by a fixed pace.

## What bounded it

Nine in ten of `drain-150`'s moves are over in a moment. The rest is ten full tables going to six hosts. Rebuilding them took 41% of the
hosts' CPU, against 11% for encoding and 5% for cryptography. Behind that stood the pace of 40 MB/s, at which two tables take 0.6 s.

## Rebuilding less

The first two rows are from the attempt in `experiments/first_attempts`, on older code.

| design | result |
| --- | --- |
| Hand over to the shadow at once, and copy afterwards | 1.99 to 2.10 s against 1.47 to 1.93. The same tables are copied, as a drain ends only when everybody is protected again. |
| Ship the memory as it is (`experiments/shipping`) | [A fifth of the CPU and 2.3 times the bytes](copying-tables.md), and only between identical builds. |
| **Ship the pools in their own order, and rebuild only the indexes** | Chosen. |

A copy used to define each path at its first use in the walk of the routes, so both ends waited for memory at every step. Now the sender
first walks the pools of attributes, paths and lists. Definitions of one kind arrive in runs, and the receiver fetches the index for 32 of them
side by side. It unpacks each set of attributes once, not once for each path. The receiver still checks every record.

`routing_bench --benchmark_filter=copy`, 900,000 prefixes, one run each on a saturated machine:

| chunk | sender before, ms | after | receiver before, ms | after |
| --- | --- | --- | --- | --- |
| 16 kB, as hosts use | 89 | 54 | 236 | 150 |
| 64 kB | 51 | 46 | 146 | 124 |

The stream grows from 9.5 to 10.5 bytes a route, because a name is now far from its uses. What is left of a host's profile is flat: no function of the copy has over 3%.

## The pace

The 40 MB/s came from one-core machines, where an unpaced TCP copy silenced a probe for 45 to 63 ms. At their 0.6 Gbit/s that is 4 MB, about
what TCP keeps in flight. So we take the harm to be the queue and not the rate, which is argued, not yet measured on those machines.

| | |
| --- | --- |
| Measure the heartbeats' delay, and raise the rate until it grows (as RFC 6817 does) | Argued. It needs a target, a gain and a base delay, and learns of a queue only after packets have met it. A drain of one second is over before it settles. |
| **Bound the bytes in flight** | The delay is then at most that window over the narrowest link's rate, whatever that is, with nothing to tune. |

A host's copies share 512 kB each way. Beyond its share a copy still goes at the old pace, so it is never slower than before, as it
would be with many copies over the long round trips of `linger_us: 8000`.

Both changes together, with two full tables to one host, three drains each, side by side on a saturated machine: 3.0, 2.5 and 2.9 s before, and 2.2, 2.1 and 1.5 s after.
