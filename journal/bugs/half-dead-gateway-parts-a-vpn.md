# One gateway of two that answers ARP but forwards nothing, or no BGP, parts a VPN

Bug PX1. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX1.

**How it showed.** Each sandbox lost one of its two sessions, but not the same one. Offices that shared no border lost each other's routes after 70 s. Half of the flows to other PEs went on into that gateway.

**Cause.** A gateway was chosen by a hash, and passed over only if it answered no ARP.

**Fix.** [Each end of a session tries the next gateway](../a-session-finds-its-path.md) when TCP makes no progress. For data, a sandbox tests each gateway with a packet to itself.

**Test.** `tests/border/gateways_test.cc`; `Neighbours.FlowsLeaveAGatewayThatAnswersButForwardsNothingAndComeBack`; `tests/interop/test_half_dead_gateway.py` and `test_dead_next_hop.py`.
