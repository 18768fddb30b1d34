# A drain is "done" though it has moved a customer to where its standby cannot reach it

Bug P1. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** The simulator cut one link between an I/O node and a host that shared no customer, and drained another node. The drain
was `done`, and a customer that had been protected no longer was.

**Cause.** Nodes find out whether they reach each other only once they share a term, and for its first 400 ms no news counted as good news.
The drain did not look at the standby's links at all.

**Fix.** Nodes report the peers that have yet to answer, and a standby with one is not ready. A drain waits until the standbys that were
ready before are in touch with their terms again, and is blocked if they stay cut off and no other does better.

**Test.** `tests/sim/stranded_standby_test.cc`: `StrandedStandby.*`; `tests/sim/claims_test.cc`.

**Cost.** One more field in the reports, and one in a drain's record in etcd.
