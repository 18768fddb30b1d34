# A router with a small send buffer needs 12 s for a table that takes 0.3 s

Bug QP1. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** GoBGP took 11 to 13 s for 10,000 routes once `tcp_wmem` ended at 32 kB, and 5 s at 64 kB. BIRD, which fills its segments, is not slowed.

**Trigger.** The router writes each UPDATE by itself with no Nagle, so that each segment has PSH, and its send buffer is full before 12 KiB are on the way.

**Cause,** as read. `urgency_of()` in `sandbox/urgency.cc` takes every pushed segment for a lone change. `InputQueue::is_full()` counts only bytes, so the router gets one buffer acknowledged for each tick.

**Until it is fixed.** Leave such a router's send buffer at Linux's default.

**Test.** `tests/interop/test_table_waits_for_ticks.py`.
