# A gate that had just been moved to gave the customer straight back

Bug G386. Fixed. Effect: drain.

**Found by** `test_bird_stays_established_through_fifty_moves`, once, on a busy machine.

**How it showed.** A congested link had cost both I/O nodes some probes. `perch move` to the other gate then failed, as that handed over to its standby after 1.4 ms. No session was reset.

**Cause.** By reading. A next gate listed the paths that it has graded as lossy, so that the present gate could refuse the move. Once it is the gate, it lists them
only if a standby has done better, probe for probe. But it started and complained in one step, with the earlier list.

**Fix.** A new gate starts with no poor paths. That was half of it: in the next run the same test's move was never begun, as far as the logs show because the present gate
refused it for that list. So a next gate no longer lists its own grades at all, and only the leader's comparison bars a move. That half has no test but the one
that found it, which fails only now and then.

**Test.** `tests/ownership/standby_test.cc`: `ComplainsOnlyOfLossThatItHasFoundAsTheGate`.
