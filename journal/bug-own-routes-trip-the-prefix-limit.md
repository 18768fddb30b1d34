# A router that sends Perch's routes back is shut out by `max_prefix` when other offices grow

Bug RT8. Open. Effect: routing.

**Found by** an independent test of routing, RT8.

**How it showed.** An FRR router announced one prefix and had `max_prefix: 100`. Another router announced 300. FRR sent those back, and its session was closed.

**Cause.** The limit counts routes before policy, and so also those that are filtered as an AS loop.

**What was considered.** To discard looped routes would hide them from `perch show routes`, and a change of `allowas_in` would need the router. Not to count them needs another saved tally for each peer, which 0.2.0 does not hand over. Neither was tried.

**Until it is fixed.** Have the router send no route with the site's AS in its path; on FRR, `neighbor ... solo`. Or allow for the whole VPN in its `max_prefix`.

**Test.** `tests/interop/test_own_routes_trip_the_prefix_limit.py`.
