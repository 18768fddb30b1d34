# A session that its router closed at once was blamed on Perch, and made an incident

Bug UX10. Fixed. Effect: status.

**Found by** a trial as a carrier would do it, which saw it once.

**Cause.** By reading: any session that a peer closed within 3 s of a move or a failover was taken for its victim, even one that came up after it.

**Fix.** Only a session that lived through the interruption is.

**Test.** `tests/bgp/history_test.cc`, `DoesNotBlameAnInterruptionForASessionThatBeganAfterIt`. The trial's own case was not reproduced.
