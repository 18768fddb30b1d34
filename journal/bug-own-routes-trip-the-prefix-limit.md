# A router that sends Perch's routes back is shut out by `max_prefix` when other offices grow

Bug RT8. Fixed. Effect: routing.

**Found by** an independent test of routing, RT8.

**How it showed.** An FRR router announced one prefix and had `max_prefix: 100`. Another router announced 300. FRR sent those back, and its session was closed.

**Cause.** The limit counts routes before policy, and so also those that are filtered as an AS loop.

**What was considered.** To discard looped routes would hide them from `perch show routes`, and a change of `allowas_in` would need the router. A saved tally for each peer would not be handed over by 0.2.0.

**Fix.** Looped routes do not count toward `max_prefix`. Their number is not saved: each copy of a table counts them as it is built. They still count toward the customer's `limits`, as they take memory.

**Test.** `MaxPrefixCountsNoRouteThatHasLooped` in `tests/bgp/routes_test.cc`, and `tests/interop/test_own_routes_trip_the_prefix_limit.py`.

**Cost.** Only the customer's `limits` now bound a router's looped routes. If a higher `allowas_in` admits more of them than the limit, the session ends only with the router's next message.
