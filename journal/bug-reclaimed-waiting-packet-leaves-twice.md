# A packet that waits for its neighbour at a stalled owner can leave twice if the term changes meanwhile

Bug Z4. Open.

**How it showed.** Two sites of `fleet-on-one-machine` on 8 cores that other work had filled: 19 of 17 million packets came out twice. In the five cases that were looked up, the customer's shadow had changed within 2 s. The test below
makes such a duplicate in the simulator. That the packets of that run had waited for a neighbour is not shown.

**Cause.** A gate reclaims a packet that the owner has not answered, and if the stand-in does not answer either, it sends the packet to the owner again. Both copies then wait there for ARP. Each leaves as a sequel of its ticket, and the gate
drops the one that it had reclaimed. But after any change of epoch the host sends them as plain frames, as the tickets may be another gate's (`GateSink::add_sequel`). By reading, a move of the owner can do the same, since waiting packets go along ([I4](bug-move-loses-waiting-packets.md)).

**Tried.** Nothing yet, as it was found last. `wire::Original` could name the gate's process instead of the epoch, since tickets outlive epochs at one gate. For a move of the gate, the old one would have to tell the owner which tickets it has reclaimed.

**Test.** Expected to fail: `tests/sim/waiting_packet_move_test.cc`: `IsDeliveredOnceAfterAChangeOfShadow`. The control is `IsDeliveredOnce`.

**Cost.** None known.

**Until it is fixed.** Give each host a core of its own, and do not drain hosts that are short of CPU.
