# A site whose core gateways were all dead was called healthy

Bug Z50. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** The gateways' links went down and the reflector lived. Every packet toward another PE was lost, and
`perch status` said `healthy` for as long as that lasted.

**Cause.** Nothing told the leader of a silent gateway. The reflector's answers kept the path to the core's switch `up`.

**Fix.** An owner reports when none of the gateways answers its sandbox's ARP, and the status has `gateways_down`, which also
sets off `PerchSessionsDown`. The I/O nodes' probes would tell sooner, but a sound router may ignore those, so a node
that has just started could not tell a dead gateway from such a one.

**Test.** `tests/interop/test_health_without_sessions.py`, `test_status_notices_that_no_gateway_answers_beside_a_living_reflector`;
`Health.IsLostWithEveryGatewayOfTheCore`; `Neighbours.AGatewayIsLackingOnlyWhileAllAreSilent`.

**Cost.** One more field in an owner's report. A sandbox asks every 10 s and then three times more, so the status can be
`healthy` for the first 15 s. One dead gateway beside a live one is no problem of the status.
