# In a recovery, a hub with over 64 offices sends to a dead router for 75 s

Bug QL3. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The office is dark for 74 s after all other sessions are up, though its backup's route is there. With 60 offices it is dark for 7 s.

**Trigger.** The hosts restart, and an office's main router is switched off meanwhile. The customer has 70 offices, and a multihop neighbour whose session is down.

**Cause,** as read. An awaited multihop neighbour makes every circuit awaited. `add_settled()` in `sandbox/awaited.cc` stops at the 64 lowest next hops (`kMaxSettled`), so the gate goes on waiting for the others. It is what [XC1](idle-neighbour-freezes-routes.md) left.

**Until it is fixed.** In a customer with over 64 routers, shut down or remove any multihop neighbour whose session stays down.

**Test.** `tests/interop/test_hub_sends_to_a_dead_router.py`.
