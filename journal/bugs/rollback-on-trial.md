# A rollback that awaited confirmation made an unconfirmed change final

Bug A32. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A revision was on trial, and `perch rollback --confirm-within` undid it. Nobody confirmed either. The leader undid the rollback, so the first change stayed for good, while the history called it rolled back.

**Cause.** Any rollback could end a trial, and only the latest revision can be on one.

**Fix.** The rollback of a trial cannot await confirmation.

**Test.** `tests/controller/history_test.cc`: `ARollbackOnTrialDoesNotMakeAnUnconfirmedChangeFinal`.

**Cost.** None.
