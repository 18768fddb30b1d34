# An election before a restore gave two owners, or reset every customer

Bug S4. Fixed. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** With etcd lost, the leader changed before the restore came. A customer whose nodes were cut off got a
second owner; or, if the restore came before the gates' reports, every customer got a new id and its sessions reset.

**Cause.** The I/O nodes to wait for, and the ids to keep, were only in one leader's memory.

**Fix.** Every addition to the list is stored. A restore to a blank site always keeps the backup's ids, so it depends on
no report; a customer that is not running starts at the era's first epoch.

**Test.** `tests/sim/restore_under_faults_test.cc`:
`ARestoreThatReachesANewLeaderFirstStillTakesOverTheRunningCustomers`,
`NoSecondOwnerStartsWhileAListedIoNodeHasNotReportedToThisLeader`

**Cost.** A restored customer that no node runs starts as one whose outage is overdue.
