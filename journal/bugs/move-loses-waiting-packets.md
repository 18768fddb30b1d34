# Packets that waited for a neighbour's answer were lost in a move

Bug I4. Fixed. Effect: drain.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In virtual time: a packet to a host that answers ARP after 200 ms was delivered, but not if the customer moved meanwhile.
It was first listed as a part of M20.

**Cause.** Waiting packets are no part of a sandbox's state, so the next owner did not have them.

**Fix.** An owner that stops for a handover writes them into its last batch (`input::PassOn`). Only the copy that goes on after that handover
sends them: the next owner, or the old one if it is called off. A copy that takes over in any other way drops them, as they may have left already.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `IsDeliveredOnceAfterAMove`; `tests/sandbox/waiting_packets_test.cc`: `WaitingPacket.OutlivesAMove`,
`OutlivesAHandoverThatIsCalledOff`, `IsNotSentAgainByAShadowThatMissedWhatCameOfTheHandover`, `IsNotSentAgainByTheOldOwnerIfTheNewOneFails`, `WaitsNoLongerForHavingMoved`.

**Cost.** The journal has a new input, from format 4 on; a site that is held at an older format still drops these packets. The last batch of a
handover is up to 512 kB longer, for a customer that has that much waiting.
