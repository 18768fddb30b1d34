# A node sent no busy notice in its first round to a peer that had restarted 64 times

Bug Z3. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then in a test. Had the node stalled just then, that peer would have found it silent.

**Cause.** A node keeps keys for 64 processes of each peer. With no room, the key for a new one is made only as the first datagram is sealed, at the end of the round. The deputy had been given its keys before that.

**Fix.** If a key was missing, the deputy is given them again at the end of the round.

**Test.** `tests/node/fabric_busy_test.cc`: `TellsANodeFromItsFirstRoundHoweverOftenThatHasRestarted`

**Cost.** None known.
