# The loss of a hub with a target for each spoke takes a border's host long steps

Bug XD7. Open. Effect: routing.

**Found by** an independent test of the borders' fixes, as part of [XD5](bug-hubs-dead-routes-go-slowly.md).

**How it shows.** With 20,000 spokes under one RD, hosts take a step of 11 to 13 ms, where docs/isolation.md allows 5. With 60,000 it was 69 ms.

**Cause.** From reading: `Rib::settle` takes an empty table off all its targets at once, and a walk edits all its sources at once.

**What was tried.** Nothing was built. A table that is removed in slices must be able to take a new route half way, with its subscriptions right.

**Until it is fixed.** Keep to a few thousand route targets under one RD.

**Test.** `tests/interop/test_hubs_dead_routes_go_slowly.py`.
