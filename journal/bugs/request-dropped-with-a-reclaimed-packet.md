# After a stall, the gate dropped the owner's ARP request along with a packet that it had reclaimed

Bug B36. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** One datagram every 10 ms, each to another live host. After each stall of the owner for 0.3 s, two or three came 1.3 s late. With three stalls a second apart
they were lost, and the sender was told that the hosts were unreachable, though none had been asked.

**Cause.** The owner woke and read frames that the gate had reclaimed. All that it sent on reading one was tied to that frame's ticket, so the gate dropped the request, and any retry that fell due with it.
The packet's [deferred copy](stand-in-drops-first-packets.md) then found its neighbour being asked for, and only waited.

**Fix.** Only what comes of the packet itself is tied to its ticket. What the control plane sends leaves as it does at any other time.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `DeferredPacket.HasItsNeighbourAskedForAsSoonAsTheOwnerWakes`.

**Cost.** None.
