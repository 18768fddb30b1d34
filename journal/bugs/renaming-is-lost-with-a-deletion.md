# A rollback does not undo a renaming if one of the tenant's customers was deleted since

Bug IS5. Fixed. Effect: recovery.

**Found by** an independent test of [the tenant as identity](../tenant-is-identity.md).

**How it showed.** After `perch rename-tenant t z`, one of its two customers is deleted. A rollback or a restore to before the renaming is refused while its target and label are held.
If the deletion is undone first, that rollback is refused for good, as a sale that keeps its target. Release 0.2.1 accepted all three.

**Cause.** The holds bear the new name, and a customer that returns bears the old. `History::was_renamed` follows one customer back only to its last creation.

**Considered.** Following it through a creation by a rollback. That mends only the second case.

**Fix.** A deleted customer that returns under an earlier name of its tenant undoes a renaming as a present one does. It is compared with the holds under their name, they take the old name with it, and the revision records that.
The history follows a customer through its deletions and returns, and while it was deleted by the renamings of its tenant's other customers. Nothing is lost by not stopping at a creation: the customer must also have the same `identity`, and a label goes to no other tenant.

**Test.** `GoesBackThoughItsCustomerWasDeletedAndBroughtBackSince` and the two after it in `tests/controller/tenants_test.cc`.
