# A rollback does not undo a renaming if one of the tenant's customers was deleted since

Bug IS5. Open. Effect: recovery.

**Found by** an independent test of [the tenant as identity](tenant-is-identity.md).

**How it shows.** After `perch rename-tenant t z`, one of its two customers is deleted. A rollback or a restore to before the renaming is refused while its target and label are held.
If the deletion is undone first, that rollback is refused for good, as a sale that keeps its target. Release 0.2.1 accepted all three.

**Cause.** The holds bear the new name, and a customer that returns bears the old. `History::was_renamed` follows one customer back only to its last creation.

**Considered, not tried.** Following it through a creation by a rollback. That mends only the second case.

**Until it is fixed.** Run `perch rename-tenant NEW OLD` first.

**Test.** `GoesBackThoughItsCustomerWasDeletedAndBroughtBackSince` in `tests/controller/tenants_test.cc`.
