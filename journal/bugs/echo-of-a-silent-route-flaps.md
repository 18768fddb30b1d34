# A silent router's route flaps if a neighbour with `allowas_in` echoes it at another PE

Bug VB2. Fixed. Effect: routing.

**Found by** an independent test of [the fix for RT4](silent-router-beats-a-far-backup.md), VB2.

**How it showed.** A router ignored ARP and kept its session. At another PE, FRR was a neighbour with `allowas_in: 1`. A third office got 595 announcements and withdrawals in 84 s. Before that fix it got none.

**Cause.** A local preference ends at the next AS. So the echo had 100, and beat the silent router's route, which had 0. That route was then withdrawn from the echoing router, which ended the echo.

**Fix.** A silent router's route gets GRACEFUL_SHUTDOWN, which exists to carry a local preference of 0 across such a boundary (RFC 8326). The echo then has 0 too, and loses by its longer path.

**What it does not cover.** A router or policy that removes the community. And [an echo at the silent router's own PE](echo-beats-a-silent-router-at-its-own-pe.md) still wins.
[An echo from before the router fell silent](old-echo-beats-a-silent-route.md) wins for a moment.

**Test.** `HasARouteThatBeatsItsOwnEchoAtAnotherPe` in `tests/bgp/bfd_in_restart_test.cc`, and `tests/interop/test_echo_of_a_silent_route_flaps.py`.

**Cost.** If a router with no backup falls silent, or answers again, its routes are now also sent again to the other offices' routers. Those that obey the community then prefer any other way.
