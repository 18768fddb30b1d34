# An election turned a drain's lost sessions into "safe to switch off"

Bug K18. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** A drain that listed `lost_sessions` was plain `done` under the next leader, with the sessions still
down.

**Cause.** What each customer had when the drain began was kept only in memory.

**Fix.** The counts of sessions are stored with the drain's mark, and so is whether each customer had a shadow.

**Test.** `tests/controller/drain_under_a_new_leader_test.cc`, `StillNamesTheCustomersThatLostSessions`.

**Cost.** A key in etcd for each drained node. A new leader waits its own 10 s for lost sessions.
