# A silent router's route flaps if a neighbour with `allowas_in` echoes it at the same PE

Bug VB2b. Fixed. Effect: routing.

**Found by** a reading of [the fix for VB2](echo-of-a-silent-route-flaps.md).

**How it showed.** In virtual time, a router ignored ARP and kept its session. Its route was withdrawn from a neighbour that had sent it back, which would end that echo and so bring the route back.

**Cause.** At its own PE a silent router's route loses to every other path, before local preferences are compared. By reading, 0.2.0 does the same.

**Fix.** An echo is [known by its mark](../echoes.md), and filtered as a loop.

**Test.** `HasARouteThatBeatsItsOwnEchoAtItsOwnPe` in `tests/bgp/bfd_in_restart_test.cc`.
