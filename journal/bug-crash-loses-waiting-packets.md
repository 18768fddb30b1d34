# Packets that wait at an owner for a neighbour's answer are lost if that owner is replaced

Bug B39. Open.

**Found by** a tester.

**How it showed.** One packet every 12 ms, each to a new host that answers ARP after 300 ms, and the owner stopped for 0.8 s. In each of 21 promotions the packets of the 300 ms before the stop were lost.
With hosts that answer in 1 ms, it is those of that 1 ms.

**Cause.** Waiting packets are no part of a sandbox's state, and the gate frees a frame once it has granted it to the owner. Only a handover passes them on ([I4](bug-move-loses-waiting-packets.md)).

**Tried.** Nothing was built: it was found too late to change a protocol. To journal such packets is not enough, as the shadow cannot know which have left, and would send some twice.
The gate does know. It could keep a granted frame until the owner says that the packet has left or been dropped, and reclaim it at a promotion. That needs a new record and a new format.

**Test.** Expected to fail: `tests/sim/waiting_packet_move_test.cc`: `GrantedPacket.OutlivesItsOwner`.

**Cost.** None.

**Until it is fixed.** Drain a host before you switch it off. Only packets to a neighbour that has yet to answer ARP or ND are lost, and their senders must send them again.
