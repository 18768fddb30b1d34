# A switch that begins to flood just after a gate's move has frames pass twice

Bug T13. Limit. Effect: drain.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, at 1,000 packets a second, the switches stop learning 100 ms after a gate has moved, and 711 packets
arrive twice. At d166386 the same story gave 9,899, as it went on until the relay ended after 10 s. It is what [U13](late-flooding-prolongs-relay.md)
has left. A switch that floods is against [our assumptions](../../docs/guarantees.md#assumptions).

**Cause.** The new gate gets each frame from the switch and again from the old gate. It pairs up such copies only for a switch that is known to flood,
and this one has shown nothing yet.

**Tried.** The new gate paired up the frames of every switch. Both tests below then passed, but a switch that learns lost 3 of 7 packets in
`StalledMove.LosesNoneOfIdenticalFramesBehindASwitchThatLearns`, which breaks promise 3 for sound sites. No design passes both:

1. A switch floods one frame. The old gate and the new gate each read it once, and two copies must not leave.
2. A router sends one packet twice, and its switch learns the new gate in between. The old gate and the new gate each read it once, and both must leave.

VXLAN does not mark a flooded datagram, so both gates read the same bytes, and delays can make the times the same too. A third I/O node would see
the first case, but a site need have none, and the switch need not reach it. Whatever the gates do is wrong in one of the two. We keep the packet,
as a second copy harms nobody. If the flooding lasts, that is evidence, and the copies end when the new gate has [enough of it](late-flooding-prolongs-relay.md).
Less evidence would shorten that, and would more often take a switch that learns slowly for one that floods. So this is given up.

**Test.** Expected to fail: `tests/sim/flooded_relay_test.cc`: `FloodingAfterAMove.MakesNoDuplicate`, `OfOneFrameMakesNoDuplicate`.

**Cost.** None known.

**What to do.** Do not turn a switch's learning off while gates move. If you do, packets arrive twice for under a second, and none is lost.
