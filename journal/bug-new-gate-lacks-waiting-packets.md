# Packets that wait for a neighbour's answer are lost if the gate changes and then the owner fails

Bug G301. Open. Effect: routing.

**Found by** a developer, while closing [B39](bug-crash-loses-waiting-packets.md).

**How it showed.** In the simulator, a packet waits for a host that is slow to answer ARP. The gate moves, the owner loses power 500 ms later, and the packet is never delivered.

**Cause.** A waiting packet has two copies, at the owner and at the gate that it came through. The next gate is given none.

**Tried.** Not built. The old gate could relay its copies, but their tickets are its own, and the owner names a ticket only to the gate that issued it. After a failover there is no old gate to ask.

**Test.** Expected to fail: `tests/sim/waiting_packet_move_test.cc`: `GrantedPacket.OutlivesAMoveOfTheGateAndThenTheOwner`.

**Cost.** None known.

**Until it is fixed.** Nothing need be done. It takes an owner's failure within 3 s of a change of gate. Only packets to a neighbour that has yet to answer ARP or ND are lost, and their senders must send them again.
