# Behind borders, a large customer whose routes changed walked its whole table again and again

Bug G618. Fixed. Effect: overload.

**Found by** a profile of [`full-site`](full-site-fails-a-drain.md), whose drain had become worse than in 0.2.0. It came with [the fix for LD7](route-goes-back-in-time.md), and was never released.

**How it showed.** A quarter of all the nodes' CPU time went to `BorderPair::release_slice`. Hosts were saturated, copies crawled, and a route took up to 23 s.

**Cause.** Nearly every change holds one border's copy back for a moment. The end of each hold was found by a walk through the whole table, up to once a second, at the owner and at the shadow.
The busier the host, the longer the holds, and so the more walks.

| considered | why not |
| --- | --- |
| counting the holds, and walking only if one is over | Holds do run out when a border lags, which is when hosts can least afford the walk. |
| a list of all held prefixes | A snapshot is saved in one step, and a lagging border can make a hold for every route. |

**Fix.** A sandbox lists up to 8,192 prefixes that have a hold, and the walk goes by that list. If there are more, it goes through the table as before, and makes the list anew.

**Test.** `EndingHoldsCostsNoMoreInALargeTable` and `MoreHoldsThanAreListedAllEnd` in `tests/routing/border_pair_test.cc`. In a second profile of `full-site` the walk is no longer among the 20 largest items.

**Cost.** Up to 0.5 MB a sandbox while so many are held, which is not charged to its limit, and three more fields in a snapshot, which 0.2.0 skips.
