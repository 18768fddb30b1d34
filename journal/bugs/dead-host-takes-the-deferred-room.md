# During a stall of the owner, a stream to a dead host cost other offices their first packets

Bug B37. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** One office sent 45 Mbit/s to a host that was switched off, and the owner stalled for 250 ms. Another office lost 17 of the 25 packets that it sent to new, live hosts meanwhile.

**Cause.** The gate's 512 kB for [deferred frames](stand-in-drops-first-packets.md) went to whichever came first. An owner shares its room by neighbour and by circuit.

**Fix.** The stand-in names the next hop, and the gate shares its room by the owner's rule.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `DeferredPacket.IsDeliveredBesideAStreamToADeadHost`.

**Cost.** One next hop gets 128 kB at the gate and one pair of circuits 256 kB, as at the owner. The record of a deferring splice now uses its port, which was zero.
