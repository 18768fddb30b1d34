# `perch show circuits` lacks the packets that a stand-in has handled

Bug B44. Open.

**Found by** a tester.

**How it showed.** The owner stalled for 300 ms, and no packet was lost. Of 3,200 forwarded packets `perch show circuits` counted 3,083. The metrics had them all.

**Cause.** A stand-in counts in the shadow's meters, and the owner's next batch of counters overwrites those.

**Tried.** Nothing was built. Only the owner answers `show`, and no message takes counts from a shadow to its owner. A host of an earlier build could not read a new one, so it needs a new format, and it was found too late for that.

**Test.** Expected to fail: `tests/sim/waiting_packet_move_test.cc`: `StandIn.HasItsPacketsCounted`.

**Cost.** None.

**Until it is fixed.** For exact totals use the metrics `perch_packets_forwarded_total` and `perch_packets_dropped_total`.
