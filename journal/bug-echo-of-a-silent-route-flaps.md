# A silent router's route flaps if a neighbour with `allowas_in` echoes it at another PE

Bug VB2. Open. Effect: routing.

**Found by** an independent test of [the fix for RT4](bug-silent-router-beats-a-far-backup.md), VB2.

**How it showed.** A router ignored ARP and kept its session. At another PE, FRR was a neighbour with `allowas_in: 1`. A third office got 595 announcements and withdrawals in 84 s. Before that fix it got none.

**Cause.** Not traced. Probably the echo, with a local preference of 100, beats the silent router's route, which now has 0, and so ends itself.
The fix for RT4 stays, as that bug needed no special setting.

**Until it is fixed.** Have a router whose neighbour entry has `allowas_in` announce none of the routes that it learns from Perch.

**Test.** `tests/interop/test_echo_of_a_silent_route_flaps.py`. No fix has been tried.
