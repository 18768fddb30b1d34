# The slower border brought back routes that had been replaced or withdrawn

Bug LD7, RC8. Fixed. Effect: routing.

**Found by** two independent tests, LD7 and RC8. The lab had seen it before, and [was blamed for it](lab-changes-a-route-that-is-still-arriving.md).

**How it showed.** Border A's host was paused for 0.3 s. A far router heard a route announced, withdrawn, announced and withdrawn. With a silent shadow it held a long path, a short one, the long one and the short one.

**Cause.** A sandbox took each border's copy of a route for a path of its own, and nothing said which was older.

| considered | why not |
| --- | --- |
| a version in each route | Other PEs' routes have none, and a restarted sandbox's unchanged routes would all be news to the backbone. |
| following one border for each RD or PE | The borders rightly differ: B withdraws a lost sandbox's routes 45 s before A, and far PEs drop a silent A's 45 s before B's. Each such loss would be an outage until the sandbox changed over. |
| letting both borders count as lagging at once | Built first. The lab's two reflectors give different next hops, so each copy waited for the other, and routes took 10 s. |
| remembering each withdrawn prefix | That is a second table, which must be bounded and copied. |

**Fix.** `routing/border_pair.h`. Equal copies both count. The border that changes a route first leads, and the other's copy is stored but filtered until it is equal again.
A border that has missed a whole state of some route is known to lag in that RD for 120 s, and its news there waits for the other's.

**Test.** `tests/routing/border_pair_test.cc`, which also plays 3,000 random orders of the two streams; `tests/interop/test_withdrawn_route_comes_back.py`. The lab again changes a new customer's routes at once.

**Cost.** For 120 s after it has lagged in an RD, a border's news there takes as long as the other's, or 10 s if the other never has it. A table that has held a copy back is walked once when the hold would end.

**What is left.** A route can still go back if the border that leads loses its session while the other lags, or if the slower takes over 10 s between two states of one route.
That became [XD6](route-goes-back-after-a-long-lag.md). At first this fix also [hid routes that only one border had](healthy-borders-routes-stay-hidden.md).
Copies whose attributes differ for good compete as two paths.
Two reflectors outside the site are still independent paths, for a border as for a sandbox that peers directly.
