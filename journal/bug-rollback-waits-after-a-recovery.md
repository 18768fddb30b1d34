# Just after a recovery, the rollback of a deletion can leave the customer down for 120 s

Bug LC4. Open. Effect: recovery.

**Found by** an independent test of customers' life cycles, LC4.

**How it showed.** An office was closed, its tenant renamed, and the site recovered from a backup. The head office was then deleted and the deletion rolled back. It stayed `unplaced` for about 115 s.

**Cause.** `Vacated::restore` brings holds back with no revision, and `former_users(since)` counts those as given up after the deletion. It takes a hold of the same target under another tenant.
This is [Z38](bug-deletion-that-cannot-be-undone.md) again, for restored holds.

**Considered, not tried.** Leaving out the holds with no revision, or dating them by the restore. Holds of lost writes have none either, and may be learnt after the deletion.
A missing revision also decides when a hold may end. Either change could give a target to a stranger too early.

**Until it is fixed.** The customer comes back by itself when the hold ends. Delete no customer in the two minutes after a recovery.

**Test.** `tests/interop/test_return_after_a_recovery.py`.
