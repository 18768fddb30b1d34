# An election turns a drain's lost sessions into "safe to switch off"

Bug K18. Open.

**How it showed.** A drain that listed `lost_sessions` was plain `done` under the next leader, with the sessions still down.

**Cause.** The counts of sessions at the drain's start are only in the leader's memory.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/controller/drain_under_a_new_leader_test.cc`:
`DrainUnderANewLeader.StillNamesTheCustomersThatLostSessions`.

**Until it is fixed.** If the leader changed during a drain, check `perch get customers --troubled` before you switch off.
