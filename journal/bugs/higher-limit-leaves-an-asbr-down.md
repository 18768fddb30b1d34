# An ASBR that `max_prefix` has shut out stays out after its limit is raised

Bug QD6. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Its routes are still missing 30 s after the change. A customer's neighbour comes back, and so does an ASBR with `retry_s: 0`.

**Trigger.** An ASBR with `max_prefix: {limit: 10, retry_s: 3600}` sends 20 routes. The limit is raised to 1,000.

**Cause,** as read. `Peer::configure()` in `border/peer.cc` releases only a session that waits for ever. [QC8](site-change-releases-an-asbr-over-its-limit.md) is the other half of this.

**Until it is fixed.** Keep an ASBR's `retry_s` short, as the default of 60 is.

**Test.** `tests/interop/test_higher_limit_leaves_an_asbr_down.py`.
