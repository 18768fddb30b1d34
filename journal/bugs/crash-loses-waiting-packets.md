# Packets that wait for a neighbour's answer are lost if their owner fails with its standby, or just after a move or a promotion

Bug B39. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** One packet every 12 ms, each to a new host that answers ARP after 300 ms, and the owner stopped for 0.8 s. In each of 21 promotions the packets of the 300 ms before the stop were lost, about 480 in all.

**Cause.** Waiting packets are no part of a sandbox's state, and the gate freed a frame once it had granted it to the owner. Only a handover passed them on ([I4](move-loses-waiting-packets.md)).

**Fix.** The gate keeps a copy of a granted frame, and the owner names its ticket when the packet leaves. When the owner fails, the gate sends its successor the copies that are left
(io/datapath/granted_frames.h (of 0.2.1)). In 480 stalls of 0.3 to 0.8 s in virtual time the loss fell from 6,092 packets to 1, and none came twice.

At first a copy was good for one term, and only for a promotion: a handover took the packets along without their tickets, and the gate could not tell a new term after a failure from one after a handover. With a move just before half of those stalls,
the loss fell only from 4,755 to 980. Now the ticket travels with the packet, and the gate goes by whether the term was handed over. A next owner may hold packets from a handover that was called off, so
once a copy has been sent again, the gate drops whatever comes of the first.

**Tried.** We expected the gate's table to make all this needless. It does not: a packet to an unresolved neighbour is one that the table cannot decide. Sent to the owner without being parked, it would be lost with any crash of the owner.
To keep it at the gate alone would lose it with any crash of the gate, which it now outlives. So punted packets are parked and granted like any others.

**Since then.** The fix and its tests went with [parking](../hosts-take-whole-frames.md), so the loss is back: see [B39b](waiting-packets-die-with-their-owner.md).

**Cost.** A gate keeps up to 1 MB of copies for a customer and 32 MB for all, for 4 s at most. A packet that is sent again may wait another 3 s. It is policed again too, for which [B46's fix](promotion-polices-twice.md) allows.
The copies do not follow a change of gate: that is [G301](new-gate-lacks-waiting-packets.md).
