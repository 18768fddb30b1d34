# A packet that waited for its neighbour at a stalled owner could leave twice if the gate changed meanwhile

Bug Z4. Fixed. Effect: routing.

**Found by** the project's own tests.

**How it showed.** Two sites of `fleet-on-one-machine` on 8 cores that other work had filled: 19 of 17 million packets came out twice. In the five cases that were looked up, the customer's shadow had changed within 2 s. The tests below
make such a duplicate in the simulator. That the packets of that run had waited for a neighbour is not shown.

**Cause.** A gate reclaims a packet that the owner has not answered, and if the stand-in does not answer either, it sends the packet to the owner again. Both copies then wait there for ARP. Each leaves as a sequel of its ticket, and the gate
drops the one that it had reclaimed. But after any change of epoch the host sent them as plain frames, as the tickets may be another gate's. A move of the owner did the same, since waiting packets go along ([I4](move-loses-waiting-packets.md)).

**Fix.** `wire::Original` names the gate's process instead of the epoch, since tickets outlive epochs at one gate. That mends a change of shadow or of owner.

For a change of gate, the owner's answer says that it keeps the packet. If that finds the frame still parked, the gate can never reclaim it, and *grants* it. A granted packet leaves by any gate; one that is not, only by its own.
Grants made during a hold are repeated to the next owner, as the old one has passed its packets on by then. The gate could instead have named what it reclaimed, but then a lost datagram would make a duplicate, and now it makes a loss.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `ReclaimedWaitingPacket.*`, and `GrantedPacket.*` for what must not be lost.

**Cost.** Format 4 has a new record, `granted`: 22 bytes from the gate for each packet that waits. A waiting packet is dropped, as `unresolved`, if its gate changes and its grant was lost or the gate failed before it gave one.
A gate of an earlier build gives none. In `input::PassOn`, the number that was an epoch is now the gate's incarnation.
