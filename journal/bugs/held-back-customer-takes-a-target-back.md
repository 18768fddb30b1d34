# A customer that was held back from a stranger's route target got it by a change and its rollback

Bug A56. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** With BIRD. After a restore, and while the era gathered, the target was taken off the customer. It started, and the change was rolled back. Its router got the stranger's routes.

**Cause.** [A35's fix](own-target-not-taken-back.md) lets a customer take back what it has just given up. This one had never run with it.

**Fix.** Only what a customer gave up while it had a term can be taken back so.

**Test.** `tests/controller/shared_targets_test.cc`: `OutlastAChangeOfACustomerThatTheyHoldBackAndItsRollback`.

**Cost.** None.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
