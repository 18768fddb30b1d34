# Flows stay on a core gateway that drops only MPLS in UDP

Bug PX1b. Open. Effect: routing.

**Found by** reading the fix of [PX1](half-dead-gateway-parts-a-vpn.md). It is what is left of that bug.

**Cause.** A sandbox tests its gateways with plain ICMP, which such a gateway returns. A probe inside the tunnel would find it, but a gate of 0.2.1 would count each as a drop. That was not built.

**Test.** Expected to fail: `tests/interop/test_dead_next_hop.py`: `test_flows_leave_a_core_gateway_that_drops_only_tunnels`.

**Until it is fixed.** Let UDP 6635 through every gateway, or take that one out of `core.gateways`.
