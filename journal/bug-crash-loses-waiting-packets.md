# Packets that wait for a neighbour's answer are lost if their owner fails with its standby, or just after a move or a promotion

Bug B39. Open. Effect: routing.

**Found by** a tester.

**How it showed.** One packet every 12 ms, each to a new host that answers ARP after 300 ms, and the owner stopped for 0.8 s. In each of 21 promotions the packets of the 300 ms before the stop were lost, about 480 in all.

**Cause.** Waiting packets are no part of a sandbox's state, and the gate freed a frame once it had granted it to the owner. Only a handover passed them on ([I4](bug-move-loses-waiting-packets.md)).

**Tried.** One failure is now mended. The gate keeps a copy of a granted frame, and the owner names its ticket when the packet leaves. At a promotion the gate sends the shadow the copies that are left
(`io/datapath/granted_frames.h`). The tester's case then lost 2 packets in 21 promotions, which by their times had waited through two of them. In 480 stalls of 0.3 to 0.8 s in virtual time the loss fell from 6,092 packets to 1, and none came twice.

What is left: a copy is good for one term. A handover takes the packets along without their tickets, so the gate could not tell when they leave, and would send some twice. To pass the tickets on needs a new format of the journal,
and a new gate would need the copies too. With a move just before half of those stalls, the loss fell only from 4,755 to 980. Nor is there a copy of a frame that the gate had no room to park or to keep.

The copies are also dropped if the shadow takes over by a new term, as when owner and standby fail together: in 5 such stalls of 5, the packets of the last 300 ms were lost. They could be sent if the term had ended
with no handover, even a partial one, but `GrantedFrames` sees only epochs, and a wrong guess sends packets twice. A move that was asked for during the owner's stall also lost 5 and 14 packets; that has not been traced.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `GrantedPacket.OutlivesItsOwner`, `IsNotSentByAReplacedOwnerThatWakes`, `IsNotSentAgainIfItLeftBeforeThePromotion`, `IsNotSentAgainIfItLeftAfterAMove`; `tests/io/granted_frames_test.cc`.
Expected to fail: `GrantedPacket.OutlivesAMoveAndThenTheNewOwner`, `OutlivesItsOwnerAndTheStandby`.

**Cost.** A gate keeps up to 1 MB of copies for a customer and 32 MB for all, for 4 s at most. A packet that is sent again is counted again, and may wait another 3 s. It is policed again too, for which [B46's fix](bug-promotion-polices-twice.md) allows.
The port of a keeping splice has a meaning; if the gate or the host is of an earlier build, the packets are lost as before.

**Until it is fixed.** Nothing need be done. It takes an owner's failure that a new term mends and not a promotion, as when the standby fails too or perhaps during a move; or one within 3 s of a move or promotion. Only packets to a neighbour that has yet to answer ARP or ND are lost, and their senders must send them again.
