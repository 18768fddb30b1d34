# With no copy left, packets are dropped while the replacement rebuilds

Bug Q5. Open.

**How it showed.** For 19 s with one slow router, and about 1.5 s with 50 routes. The brief has the last routes keep forwarding.

**Cause.** No forwarding table outlives both hosts.

**Tried.** With no copy at all it cannot be done. The routes are then only at the peers, and gates hold none. A packet does not say behind which
router its destination lives, so until that router speaks a sandbox could only guess, and a guess can be the wrong circuit. Every fix is
therefore one more copy, and the bug returns when that is lost too, or where there is no room for it.

One more copy was built: the leader keeps a third host following the journal, as it does the target of a move, wherever a host is under half
full. With both members killed the sessions then went on, and no gap was seen (one run). It was not kept:

- It takes half as much memory and replay again, and so does nothing for the full sites and the large tables that rebuild slowest.
- It broke four tests of the simulator: two of a copy's source, one of the dating of a crash, and one in which peers saw 142 updates in a split
  move. These were not traced.
- The test below still failed, now because the reflector lost the slow router's route. Probably the third copy resumes that router's
  session, which then runs into its hold time.

**Test.** Expected to fail: `tests/interop/test_brief_promises.py`: `test_the_last_routes_keep_forwarding_while_a_replacement_rebuilds`.

**Until it is fixed.** Keep owner and shadow in different racks.
