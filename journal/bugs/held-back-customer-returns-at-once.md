# A held-back customer that was deleted and brought back started on a stranger's route target

Bug Z43. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** A restored customer waited for a route target that another had used in the lost writes. While the era
gathered, the operator deleted it and rolled that back. It started as soon as the era had gathered.

**Cause.** The fix of [Z38](deletion-that-cannot-be-undone.md) took the record of a deletion to mean that the
customer had run with its targets. While an era gathers, one that has never started gets such a record too.

**Fix.** That record has no revision, like the holds that come from a backup or from the I/O nodes. It gives no right to
return at once, and no hold without a revision is ever passed over for a customer that waits to start.

**Test.** `tests/controller/shared_targets_test.cc`: `OutlastTheDeletionAndReturnOfACustomerThatTheyHoldBack`.

**Cost.** Such a rollback is refused until the target is free.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
