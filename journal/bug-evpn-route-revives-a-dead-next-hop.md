# When an EVPN session comes up, a dead IPv6 next hop takes its traffic back from the working backup for 16 s

Bug PB4. Open. Effect: routing.

**Found by** an independent test of other routers' faults, PB4.

**How it showed.** An EVPN session came up, and a dead IPv6 next hop took its backup's packets for 16 s.

**Cause.** Each MAC/IP route counts as a neighbour advertisement, and so as a sign of life.

**Until it is fixed.** Give such a static route `bfd`.

**Test.** `tests/interop/test_evpn_route_revives_a_dead_next_hop.py`. No fix has been tried.
