# `perch show circuits` lacked the packets that a stand-in had handled

Bug B44. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** The owner stalled for 300 ms, and no packet was lost. Of 3,200 forwarded packets `perch show circuits` counted 3,083. The metrics had them all.

**Cause.** A stand-in counted in the shadow's meters, and the owner's next batch of counters overwrote those.

**Tried.** A fix was built, and undone. The stand-in sent its owner what it had counted, by circuit, in a new message, every 100 ms and before it replayed a batch; the owner added that to its meters.
The test then counted 29 of 25 packets. The gate sends the stand-in the packets that the owner has left unanswered, and the owner counts those too when it wakes, not knowing that its answers are void.
So one wrong answer became another, for the price of a message that earlier builds cannot read. Neither host can tell which packets both have seen.

**Fix.** [The gate counts](../counting-at-the-gate.md), drops too, by the one answer that it uses for each frame.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `StandIn.HasItsPacketsCounted`; `tests/sim/circuit_counters_test.cc`: `AreExactWhileAShadowStandsIn`.

**Cost.** See that entry. The hosts' metrics still count work done, so their sum has the packets of a stall's first 30 ms twice.
