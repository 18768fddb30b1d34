# After the loss of both hosts, a dead static next hop took the traffic from its backup

Bug CT2. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT2.

**How it showed.** A static route without BFD had given way to its backup, as its router was off. After a crash of both hosts, 4 s of pings were lost.

**Cause.** A new sandbox presumes every next hop alive, and its overlay replaced the gate's right entry. Only routes with BFD were held back.

**Fix.** After an outage, a sandbox is relearning until each static next hop has answered or is found dead. Until then an overlay leaves out the routes by a next hop that has not answered, and the peers keep what they had.

**Test.** `Replacement.PutsNoStaticRouteByADeadNextHopOverALastRoute` in `tests/sandbox/last_routes_test.cc`, and `tests/interop/test_dead_next_hop_returns_after_a_crash.py`.

**Cost.** A customer with a dead static next hop advertises its routes again about 6 s later. The sandbox itself still presumes that next hop alive meanwhile, for the packets that the gate punts and with `forwarding: host`.
