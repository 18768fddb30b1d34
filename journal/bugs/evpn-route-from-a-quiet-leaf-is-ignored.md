# Behind EVPN, a standby router that takes over on a quiet leaf gets no packets for 20 s, though its leaf announces it

Bug PB9. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB9.

**How it showed.** A router took over behind a leaf on which nobody had spoken. It got no packets for 20 s.

**Cause.** `EvpnRoutes::take_announcements` ignores leaves that are not on the leader's list of switches to probe.

**Fix.** Only the circuit's own `switches` decide. Tagged circuits, which got no routes at all, now get them as a cause to ask. They cannot simply follow: a route names no VLAN, so one customer's
would move another's router with the same address.

**Test.** `tests/node/evpn_test.cc`: `PacketsFollowTheRouteOfALeafWhereNobodyIsProbed` and `ATaggedCircuitFollowsItsOwnRouterAndNotThatOfAnotherVlan`; `tests/interop/test_evpn_route_from_a_quiet_leaf_is_ignored.py`.

**Cost.** A route in a VNI with tagged circuits is copied for each of them, up to 5,000 copies a second.
