# An aggregate discards the packets of a router in long-lived graceful restart

Bug QP4. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** After the restart time, packets for the rest of the /16 are discarded, and other PEs get it without LLGR_STALE. That lasts as long as the stale routes do.

**Trigger.** A router announces a /16 and a /24 inside it, and the customer has that /16 as an aggregate. The router's BGP dies, and it goes on forwarding.

**Cause,** as read. `distance_of_bgp()` in `routing/best_path.cc` gives a stale path the distance of a last resort, which loses to the aggregate's. The stale /24 keeps the aggregate up.

**Until it is fixed.** Configure no aggregate for a prefix that one of the customer's routers announces itself.

**Test.** `tests/interop/test_aggregate_discards_a_stale_routes_packets.py`.
