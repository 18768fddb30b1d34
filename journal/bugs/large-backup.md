# A large site's backup could never be restored

Bug S3. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** With 2,500 customers of 30 sessions and 48 switches a circuit, each try of `perch restore` deposed
the leader. With 320 static routes each, the backup was refused as too large.

**Cause.** Nothing bounded a site that grew in steps, but a restore is one document, was one transaction, and is one
step of the leader's thread.

**Fix.** The site has [a bound](../../docs/revisions.md#the-size-of-a-site), in the measures by which a document is read
(`src/controller/catalog/site_size.h`), and the reader takes twice the weight that it did. The ledger stores writes of
any size as a whole, in staged parts (`src/controller/store/staging.h`). The step keeps the lead by [a
pulse](slow-load.md). A backup is printed one customer at a time, and is waited for longer.

**Test.** `tests/daemon/test_large_state.py`, `test_a_backup_can_be_restored`; `tests/controller/way_back_test.cc`,
`TheBackupOfASiteThatGrewInStepsCanBeRestored` and `ASiteDoesNotGrowPastWhatANewLeaderCanLoad`;
`tests/controller/staging_test.cc`; `tests/config/document_test.cc`, `IsALittleOverWhatIsPrinted`.

**Cost.** Growth past the bound is refused. Each change measures its customers, and a leader's first measures them all.
A change of over 4 MB is written to etcd twice, and terms wait behind it. etcd has new keys, which an earlier controller
cannot read.
