# A renamed tenant is refused its own target, once a partner has left it

Bug SG6. Fixed. Effect: status.

**Found by** an independent test of the fix of KN111b.

**How it showed.** A bank shared a target with a service, and was deleted. The service's tenant was then renamed. Its next customer was refused that target, which it still used, as a stranger would be.

**Cause.** Only those that the former user had named could take its target, and the record has the old name.

**Considered.** Renaming in those records too. A backup with the bank has the old name all the same, and a pattern cannot be renamed.

**Fix.** A tenant whose customer already shows the target to other PEs may give it to more of its own. That brings no new party to it.

**Test.** `ATenantThatStillHasTheTargetGrowsUnderANewNameToo` in `tests/controller/holds_test.cc`.
