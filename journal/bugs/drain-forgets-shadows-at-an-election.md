# After an election in a site with no standbys, a drain was called safe although its successor was dead

Bug Z70. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** Three hosts and one undrained I/O node. A host was drained, the leader restarted, and another host died.
A repeated `perch drain` exited 0, with no customer protected.

**Cause.** The fix of [Z52](drain-done-without-the-new-shadow.md) stored nothing new. A new leader took the customers that had had a standby for
those that had had a shadow, and here none had a standby.

**Fix.** Of the customers that are through, the record of a host's drain lists those that had a shadow.

**Test.** `tests/controller/drain_under_a_new_leader_test.cc`: `IsBlockedByTheLossOfAHostThatTookACopyInASiteWithNoStandbys`.

**Cost.** One field of the record has two meanings; the format is unchanged. A drain that an earlier build finished is not mended.
