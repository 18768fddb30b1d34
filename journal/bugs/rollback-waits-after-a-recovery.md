# Just after a recovery, the rollback of a deletion could leave the customer down for 120 s

Bug LC4. Fixed. Effect: recovery.

**Found by** an independent test of customers' life cycles, LC4.

**How it showed.** An office was closed, its tenant renamed, and the site recovered from a backup. The head office was then deleted and the deletion rolled back. It stayed `unplaced` for about 115 s.

**Cause.** `Vacated::restore` brings holds back with no revision, and `former_users(since)` counts those as given up after the deletion. It takes a hold of the same target under another tenant.
This is [Z38](deletion-that-cannot-be-undone.md) again, for restored holds.

**Fix.** [Renaming a tenant](../tenant-is-identity.md) takes the holds of its deleted customers along, so that hold is no stranger's.

**Test.** `RenamedTenant.ComesBackAtOnceFromADeletionJustAfterARecovery`, and `tests/interop/test_return_after_a_recovery.py`.
