# After a gate's crash, the last of its customers' circuits stays dark 5 ms longer for each 1,000 switch ports that moved

Bug B55. Open. Effect: routing.

**Found by** a tester.

**How it showed.** A customer with 1,000 circuits shared its gate with 43 to 88 others that had 250. When the gate was killed, a host on a late circuit lost packets for 550 to 760 ms, and not for 30 to 60. No session was reset.

**Cause.** [B53's fix](narrow-announcements-stall-the-gate.md) has them share one pace, and the others spent their shares on repeats and further addresses.

**Tried.** [Every first announcement now goes before any repeat](announcements-run-out.md), so 47,000 pairs of circuit and switch have all heard after 235 ms, however many addresses they have.
The rest is the pace. A copy takes 2 to 3 µs, so one thread cannot send those in under 94 ms even if it does nothing else. It needs more cores, or switches that are told in advance.

It is no limit. Each pair needs one frame, but 47,000 of them are 6 MB, or 5 ms at 10 Gbit/s. The copies of one circuit go to different switches, so each takes its own way through the kernel.
Copies for one switch could leave as one segmented datagram, if a step's circuits were sorted by switch. That helps only where circuits share switches, and was neither built nor measured.

**Test.** `tests/io/broadcasts_test.cc`: `NoRepeatDelaysTheFirstAnnouncementOfAnyCircuit` holds the 235 ms. Expected to fail, as it asks for 50 ms: `ALargeCustomerIsAnnouncedAtOnceBesideOthers`.

**Cost.** None.

**Until it is fixed.** Spread customers that have hundreds of circuits over more I/O nodes. A drain loses nothing.
