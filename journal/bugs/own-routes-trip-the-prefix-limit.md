# A router that sends Perch's routes back is shut out by `max_prefix` when other offices grow

Bug RT8. Fixed. Effect: routing.

**Found by** an independent test of routing, RT8.

**How it showed.** An FRR router announced one prefix and had `max_prefix: 100`. Another router announced 300. FRR sent those back, and its session was closed.

**Cause.** The limit counts routes before policy, and so also those that are filtered as an AS loop.

**What was considered.** To discard looped routes would hide them from `perch show routes`, and a change of `allowas_in` would need the router. A saved tally for each peer would not be handed over by 0.2.0.

**What was tried, and undone.** Looped routes were left out of the count for `max_prefix`, by a tally that each copy of a table made as it was built. They still counted toward the customer's `limits`.
That passed this bug's test. But an independent test of the routing fixes found that it caused three bugs, which are worse than this one:

| bug | how it showed | cause |
| --- | --- | --- |
| VE1 | A router with `max_prefix: 100` sent 5,000 looped routes. Once `allowas_in` was set, all were accepted and passed on, and its session stayed up. | The limit was checked before the routes were imported again, and not when their verdict changed. |
| VE2 | Such a router leaked 9,000 looped routes, with `limits.routes` at 10,000. Another router then announced 2,000 good ones, and it was that one's session that was closed. | Looped routes had no bound of their own, and `limits` closes the session that sent the last UPDATE. |
| VE3 | FRR echoed 330 routes, with `max_prefix: 100`. The way back to 0.2.0 reset its session and held it down. | 0.2.0 counts the looped routes that it is handed. |

**Fix.** A neighbour with `max_prefix` has [its loops discarded](../echoes.md), which leaves none of those three anything to go wrong with.

**Test.** `tests/bgp/echoes_test.cc` and `tests/interop/test_own_routes_trip_the_prefix_limit.py`. `tests/interop/test_looped_routes_meet_the_prefix_limit.py` has the cases of VE1 and VE2.
