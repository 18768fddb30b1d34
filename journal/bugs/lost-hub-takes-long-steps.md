# The loss of a hub with a target for each spoke takes a border's host long steps

Bug XD7. Fixed. Effect: routing.

**Found by** an independent test of the borders' fixes, as part of [XD5](hubs-dead-routes-go-slowly.md).

**How it shows.** With 20,000 spokes under one RD, hosts take a step of 11 to 13 ms, where docs/isolation.md allows 5. With 60,000 it was 69 ms.

**Cause.** From reading: `Rib::settle` takes an empty table off all its targets at once, and a walk edits all its sources at once.

**Fix.** An empty table leaves 256 targets in each step of a sweep, and takes each off its subscribers' filters. So it is sound at every step, and can take a new route half way.

**Test.** `OneClient.ALostHubLeavesItsTargetsASliceAtATimeAndCanReturnHalfWay` and `tests/interop/test_hubs_dead_routes_go_slowly.py`.

**Cost.** None. A table's sources are still marked in one step, and freed in another.
