# After a gate's crash, the last circuits of a large customer can be dark for most of a second

Bug B55. Open. Effect: routing.

**Found by** a tester.

**How it showed.** A customer with 1,000 circuits shared its gate with 43 to 88 others that had 250. When the gate was killed, a host on a late circuit lost packets for 550 to 760 ms, and not for 30 to 60. No session was reset.

**Cause.** [B53's fix](bug-narrow-announcements-stall-the-gate.md) has them share one pace, and the others spend their shares on repeats and further addresses. B53 was worse, as it reset bystanders' sessions.

**Tried.** Nothing, for lack of time. Sending every first announcement before any repeat would shorten it, but 47,000 copies take 235 ms at that pace.

**Test.** Expected to fail: `tests/io/broadcasts_test.cc`: `ALargeCustomerIsAnnouncedAtOnceBesideOthers`.

**Cost.** None.

**Until it is fixed.** Spread customers that have hundreds of circuits over more I/O nodes. A drain loses nothing.
