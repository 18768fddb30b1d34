# A restore that was never stored deleted running customers

Bug S14. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** An older backup was sent to a leader that had just lost its quorum. Nothing was stored, but the
customer that it lacked was shut down.

**Cause.** Unknown customers were deleted as soon as the site ceased to be blank in memory.

**Fix.** They are deleted only once that is committed. The list of switches, which also went out ahead of etcd, now
follows the commit too.

**Test.** `tests/sim/restore_under_faults_test.cc`: `ARestoreThatWasNeverStoredDeletesNoRunningCustomer`

**Cost.** I/O nodes hear of a new switch one commit later.
