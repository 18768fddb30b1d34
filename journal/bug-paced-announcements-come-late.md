# After a gate's crash, the last of its customers' circuits stays dark 5 ms longer for each 1,000 switch ports that moved

Bug B55. Open. Effect: routing.

**Found by** a tester.

**How it showed.** A customer with 1,000 circuits shared its gate with 43 to 88 others that had 250. When the gate was killed, a host on a late circuit lost packets for 550 to 760 ms, and not for 30 to 60. No session was reset.

**Cause.** [B53's fix](bug-narrow-announcements-stall-the-gate.md) has them share one pace, and the others spent their shares on repeats and further addresses.

**Tried.** [Every first announcement now goes before any repeat](bug-announcements-run-out.md), so 47,000 pairs of circuit and switch have all heard after 235 ms, however many addresses they have.
The rest is the pace. A copy takes 2 to 3 µs, so one thread cannot send those in under 94 ms even if it does nothing else. It needs more cores, or switches that are told in advance.

**Test.** `tests/io/broadcasts_test.cc`: `NoRepeatDelaysTheFirstAnnouncementOfAnyCircuit` holds the 235 ms. Expected to fail, as it asks for 50 ms: `ALargeCustomerIsAnnouncedAtOnceBesideOthers`.

**Cost.** None.

**Until it is fixed.** Spread customers that have hundreds of circuits over more I/O nodes. A drain loses nothing.
