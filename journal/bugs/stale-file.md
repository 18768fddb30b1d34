# A stale file revived a deleted customer once 100 changes had passed

Bug G9. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** An old `perch get customer` was applied, and the customer was created again with its old identity.

**Cause.** Deletions were known only from the 100 revisions of the history.

**Fix.** The names that a revision deleted outlive it, up to 20,000, with the revision since which none is missing. A
file from before that creates nobody. To refuse every file that is older than the history would have refused new
customers too, within seconds on a busy site.

**Test.** `tests/daemon/test_old_decisions.py`, `test_a_stale_file_does_not_revive_a_deleted_customer`;
`tests/controller/history_test.cc`, `ADeletionThatHasLeftTheHistoryStillConflictsButANewCustomerDoesNot` and
`AFileFromBeforeTheDeletionsThatAreKnownCreatesNobody`.

**Cost.** New keys in etcd. After a restore to an empty site, a file with an earlier `based_on` needs `--force` to
create a customer.
