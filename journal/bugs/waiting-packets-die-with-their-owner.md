# Packets that wait for a neighbour are lost if their owner crashes

Bug B39b. Open. Effect: routing.

**Found by** an independent test of [the removal of parking](../hosts-take-whole-frames.md). Release 0.2.1 does not have it.

**How it shows.** Ten packets wait for a host that is slow to answer ARP, and the owner is killed. Release 0.2.1 delivers all ten, and now none arrives. No counter shows the loss.
A move, or the loss of the gate, still costs none.

**Cause.** A waiting packet is no part of a sandbox's state, and the gate no longer keeps a copy. That undoes the fixes of [B39](crash-loses-waiting-packets.md) and [G301](new-gate-lacks-waiting-packets.md).

**Until it is fixed.** Drain a host before you stop it. A crash costs at most the 128 packets of a customer that wait at that moment, and none to a neighbour that is resolved.

**Test.** `tests/interop/test_waiting_packet_dies_with_its_owner.py`.
