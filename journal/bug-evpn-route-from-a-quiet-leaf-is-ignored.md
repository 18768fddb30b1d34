# Behind EVPN, a standby router that takes over on a quiet leaf gets no packets for 20 s, though its leaf announces it

Bug PB9. Open. Effect: routing.

**Found by** an independent test of other routers' faults, PB9.

**How it showed.** A router took over behind a leaf on which nobody had spoken. It got no packets for 20 s.

**Cause.** `EvpnRoutes::take_announcements` ignores leaves that are not on the leader's list of switches to probe.

**Until it is fixed.** Have a standby router send something now and then.

**Test.** `tests/interop/test_evpn_route_from_a_quiet_leaf_is_ignored.py`. No fix has been tried.
