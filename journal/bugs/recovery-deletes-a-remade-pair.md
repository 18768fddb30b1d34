# A recovery deleted a running pair of borders that had been made anew since the backup

Bug RA6. Fixed. Effect: routing.

**Found by** an independent tester.

**How it showed.** A customer on that pair lost all its routes for 3.1 s.

**Cause.** For a pair that the backup had, `plan_borders()` took the backup's ids, so the running sandboxes were strays.

**Fix.** A later sandbox that runs at the backup's address is kept, with its id and identity, unless a customer of the backup has some of that.

**Cost.** None. It needs the border's host to have reported before the restore.

**Test.** `ThatWereMadeAnewSinceTheBackupRunOnThroughItsRestore` in `tests/controller/border_pairs_test.cc`.
