# Packets that wait for a neighbour's answer are lost in a move

Bug I4. Open.

**How it showed.** In virtual time: a packet to a host that answers ARP after 200 ms is delivered, but not if the customer moves meanwhile.
It was first listed as a part of M20.

**Cause.** Waiting packets are no part of a sandbox's state, so the next owner does not have them.

**Tried.** Nothing yet. The old owner could hand them back to the gate with the frames that it holds.

**Test.** Expected to fail: `tests/sandbox/waiting_packets_test.cc`: `WaitingPackets.OutliveAMove`

**Cost.** None known.

**Until it is fixed.** Only the first packets to a host that is not yet known, and slow to answer, are affected.
