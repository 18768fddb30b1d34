# A rollback to a lost revision succeeded, and gave another config

Bug A33. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** Revision 3 was lost in a sole-survivor step. After one more change, `perch rollback 3` exited with 0, and gave the config of revision 2.

**Cause.** Any number in the gap between two eras was taken for the last revision before it.

**Fix.** The number must be that of a revision in the history, or the one just before it.

**Test.** `tests/controller/history_test.cc`: `ARevisionThatEtcdHasLostCannotBeReturnedTo`.

**Cost.** None.
