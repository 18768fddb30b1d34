# If one gateway filters ICMP and the other drops BGP, every session to the borders is lost

Bug PX1d. Fixed. Effect: routing.

**Found by** an independent test of the fix of [PX1](half-dead-gateway-parts-a-vpn.md), which brought it.

**How it showed.** All six sessions of three sandboxes went down and stayed so. 0.2.1 kept three. Before the second fault the first gateway carries nothing, and the status is `healthy`.
If the second gateway dies outright, flows do go to the first, within 0.3 s.

**Cause.** A gateway that does not return a sandbox's ICMP probe is `not_forwarding` for as long as another does, and TCP's detours pass over it.
If they did not, each plain timeout would take a session and its BFD to a gateway that really forwards nothing.

**Fix.** A TCP connection that has asked for a detour tries such a gateway too. That now costs [one short timeout](detours-cross-stateful-gateways.md). BFD, which has no second try, still passes over it.

**Test.** `test_sessions_take_the_only_gateway_that_passes_bgp` in `tests/interop/test_detours.py`, and `OneThatFiltersIcmpTakesTheSessionsWhenTheOtherDropsBgp` in `tests/border/gateways_test.cc`.
