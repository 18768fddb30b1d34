# Behind EVPN, packets go back to a dead leaf for 30 s, after they had followed the router that took over

Bug PB2, CT19. Open. Effect: routing.

**Found by** an independent test of other routers' faults, PB2, and an independent test of the circuits, CT19.

**How it showed.** Packets had followed a standby router, and then went back to the dead leaf for about 30 s.

**Cause.** `Vtep::on_update` believes the last MAC/IP route to arrive, whatever its mobility sequence.

**Until it is fixed.** Have the router that takes over repeat its gratuitous ARP for a minute.

**Test.** `tests/interop/test_evpn_old_route_draws_packets_back.py`. No fix has been tried.
