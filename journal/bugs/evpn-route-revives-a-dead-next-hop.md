# When an EVPN session comes up, a dead IPv6 next hop takes its traffic back from the working backup for 16 s

Bug PB4. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB4.

**How it showed.** An EVPN session came up, and a dead IPv6 next hop took its backup's packets for 16 s.

**Cause.** Each MAC/IP route counts as a neighbour advertisement, and so as a sign of life.

**Fix.** The gate marks what it makes of a route by a destination address of its own (`src/wire/station_hint.h`). A dead neighbour is only asked again, [as after any announcement](deaf-next-hop-stays-alive.md).

**Test.** `tests/node/evpn_test.cc`: `OnlyItsOwnAnswerRevivesADeadNextHop`; `tests/interop/test_evpn_route_revives_a_dead_next_hop.py`.

**Cost.** None. A host of the last release takes a winning route's frame for an announcement, as before.
