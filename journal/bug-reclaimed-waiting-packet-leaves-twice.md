# A packet that waits for its neighbour at a stalled owner can leave twice if the gate changes meanwhile

Bug Z4. Open.

**How it showed.** Two sites of `fleet-on-one-machine` on 8 cores that other work had filled: 19 of 17 million packets came out twice. In the five cases that were looked up, the customer's shadow had changed within 2 s. The test below
makes such a duplicate in the simulator. That the packets of that run had waited for a neighbour is not shown.

**Cause.** A gate reclaims a packet that the owner has not answered, and if the stand-in does not answer either, it sends the packet to the owner again. Both copies then wait there for ARP. Each leaves as a sequel of its ticket, and the gate
drops the one that it had reclaimed. But after any change of epoch the host sent them as plain frames, as the tickets may be another gate's (`GateSink::add_sequel`). By reading, a move of the owner can do the same, since waiting packets go along ([I4](bug-move-loses-waiting-packets.md)).

**Tried.** `wire::Original` now names the gate's process instead of the epoch, since tickets outlive epochs at one gate. That mends a change of shadow or of owner. It does not mend a change of gate: only the old gate knows which tickets it
has reclaimed, so both copies still leave as plain frames. To drop them instead would lose every packet that waits during a move of the gate. The old gate would have to tell the owner or its successor, which takes a new message, and that has not been tried.

**Test.** `tests/sim/waiting_packet_move_test.cc`. Expected to fail: `IsDeliveredOnceAfterAChangeOfGate`. These pass: `IsDeliveredOnce`, `IsDeliveredOnceAfterAChangeOfShadow`, `IsDeliveredOnceAfterAChangeOfOwner`.

**Cost.** In `input::PassOn`, the number that was an epoch is now the gate's incarnation. The layout is the same.

**Until it is fixed.** Give each host a core of its own, and do not drain I/O nodes while hosts are short of CPU.
