# Just after a restore, running customers were listed as `unplaced` at epoch 0

Bug SX12. Fixed. Effect: status.

**Found by** an independent stress test, SX12.

**How it showed.** A script restored a backup as soon as there was a leader, and read the customers for about 0.2 s before any gate had called.

**Cause.** A restored customer has no term until a gate reports it, and no term was shown as `unplaced`.

**Fix.** While a gate of the backup has yet to report, such a customer is `unknown`. A reader waits for the gates for the first 3 s of a leader, as it does on a blank site.

**Test.** `tests/interop/test_restored_customers_are_unplaced.py`.
