# Behind EVPN, packets go back to a dead leaf for 30 s, after they had followed the router that took over

Bug PB2, CT19. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB2, and an independent test of the circuits, CT19.

**How it showed.** Packets had followed a standby router, and then went back to the dead leaf for about 30 s.

**Cause.** `Vtep::on_update` believes the last MAC/IP route to arrive, whatever its mobility sequence.

**Fix.** An I/O node keeps each peer's type 2 routes. A route is news only if no peer has it already, and is followed only if none has a higher sequence.
The sandbox then also asks the station by broadcast, so a stale route that does win is undone by the first answer.

**Tried.** On paper: a table of only the node's own VNIs, which would be empty at a new standby, as BGP sends a route once. And following whichever route is left
after a withdrawal, which may be the dead leaf's. That one now only makes the sandbox ask, as does a lower sequence with another MAC.

**Test.** `tests/node/evpn_test.cc`: `AnOldRouteThatComesAgainDrawsNoPacketsBack` and `TheRoutersOwnAnswerOutweighsAStaleRoute`; `tests/interop/test_evpn_old_route_draws_packets_back.py`.

**Cost.** By the sizes of its entries, about 130 bytes for each route and peer, and 2 million routes at most. One broadcast request for each move.
