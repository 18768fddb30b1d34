# `perch show circuits` lacks the packets that a stand-in has handled

Bug B44. Open. Effect: status.

**Found by** a tester.

**How it showed.** The owner stalled for 300 ms, and no packet was lost. Of 3,200 forwarded packets `perch show circuits` counted 3,083. The metrics had them all.

**Cause.** A stand-in counts in the shadow's meters, and the owner's next batch of counters overwrites those.

**Tried.** A fix was built, and undone. The stand-in sent its owner what it had counted, by circuit, in a new message, every 100 ms and before it replayed a batch; the owner added that to its meters.
The test then counted 29 of 25 packets. The gate sends the stand-in the packets that the owner has left unanswered, and the owner counts those too when it wakes, not knowing that its answers are void.
So one wrong answer became another, for the price of a message that earlier builds cannot read. Neither host can tell which packets both have seen. An exact count needs the gate to mark what it sends again,
or to do the counting, and either changes the path of every packet. That was not built.

**Test.** Expected to fail: `tests/sim/waiting_packet_move_test.cc`: `StandIn.HasItsPacketsCounted`.

**Cost.** None.

**Until it is fixed.** The metrics `perch_packets_forwarded_total` and `perch_packets_dropped_total` lack no packet. Summed over the hosts, they count twice those of a stall's first 30 ms.
