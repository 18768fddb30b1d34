# After a recovery, a deleted customer's counts end when the nodes next restart

Bug RD8. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** Its counts are scraped after the restore, and after each I/O node's restart. They are gone after the controller's, though they should stay for an hour.

**Trigger.** A customer is deleted, a backup is made, the controllers' disks are lost, and the backup is restored. Within the hour the I/O nodes and then the controller restart, one at a time.

**Cause,** as read. The gates tell a new leader once, while it is blank. `Vacated::store()` drops counts for which it has no record yet. The restore makes the record, but nothing stores them again, and a backup has none.

**Until it is fixed.** After a restore, scrape the circuits' counters before you patch or restart a node.

**Test.** `tests/interop/test_recovery_does_not_store_deleted_counts.py`.
