# Undoing a sale sent the seller's router the buyer's routes

Bug SX10. Fixed. Effect: isolation.

**Found by** an independent stress test, SX10.

**How it showed.** One apply gave an office the buyer's tenant and target, and removed the seller's circuit. After `perch rollback`, or the lapse of a trial, the seller's router got 29,780 to 151,472 of the buyer's routes.

**Cause.** The undoing of the latest revision was exempt from the check for a sale, and ran in the same sandbox.

**Fix.** [Another tenant makes a new customer](../tenant-is-identity.md), by a rollback too.

**Test.** `UndoneSale` in `tests/controller/tenants_test.cc`, and `tests/interop/test_undone_sale.py`.
