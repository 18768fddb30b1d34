# A large apply that was not confirmed was never rolled back

Bug S12. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** With 5,500 new customers, or 250 with 18,000 prefixes each, the revision stayed and blocked all other
config. The status blamed its VNIs.

**Cause.** The way back needed a larger transaction than the way there, and its error was dropped.

**Fix.** A change [of any size](large-backup.md) can be stored, and its undo is kept in pieces. If a rollback has to
wait, the status says for what.

**Test.** `tests/controller/way_back_test.cc`, `AnUnconfirmedApplyOfManyCustomersIsRolledBack` and
`AnUnconfirmedApplyOfLongPrefixListsIsRolledBack`.

**Cost.** An undo of over 1 MB has several keys in etcd.
