# A silent router's route is withdrawn for a moment if a neighbour with `allowas_in` has echoed it at another PE

Bug VE4. Fixed. Effect: routing.

**Found by** an independent test of the routing fixes, VE4. It is what remains after [the fix for VB2](echo-of-a-silent-route-flaps.md).

**How it showed.** A router ignored ARP and still forwarded. At another PE, FRR was a neighbour with `allowas_in: 1`. When the router was found silent, a third office got one or two withdrawals of its route,
and lost 4 to 17 packets, of 50 a second, within 0.8 s. Then the route settled. Nothing was withdrawn or lost without `allowas_in`, or on 0.2.0.

**Cause.** By reading, the echo that the other PE already holds has no GRACEFUL_SHUTDOWN, and a local preference of 100. So it beats the route, which now has 0, is advertised, and ends itself.
[The fix for RT4](silent-router-beats-a-far-backup.md), which gives the route that 0, stays, as that bug needed no special setting.

**Fix.** An echo is [known by its mark](../echoes.md), and filtered as a loop.

**Test.** `tests/interop/test_old_echo_beats_a_silent_route.py`, and `FromBeforeARouteLostItsPreferenceDoNotDisplaceIt` in `tests/bgp/echoes_test.cc`.
