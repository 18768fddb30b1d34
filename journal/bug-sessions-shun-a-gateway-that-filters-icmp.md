# If one gateway filters ICMP and the other drops BGP, every session to the borders is lost

Bug PX1d. Open. Effect: routing.

**Found by** an independent test of the fix of [PX1](bug-half-dead-gateway-parts-a-vpn.md), which brought it.

**How it shows.** All six sessions of three sandboxes went down and stayed so. 0.2.1 kept three. Before the second fault the first gateway carries nothing, and the status is `healthy`.
If the second gateway dies outright, flows do go to the first, within 0.3 s.

**Cause.** A gateway that does not return a sandbox's ICMP probe is `not_forwarding` for as long as another does, and TCP's detours pass over it.
If they did not, each plain timeout would take a session and its BFD to a gateway that really forwards nothing.

**Test.** Expected to fail: `tests/interop/test_detours.py`: `test_sessions_take_the_only_gateway_that_passes_bgp`.

**Until it is fixed.** Let ICMP type 43 through every gateway, also from and to one address. See that `perch show neighbours` calls none `not_forwarding`.
