# A customer whose owner is cut off from its gate is shown with all its sessions established

Bug G616. Open. Effect: status.

**Found by** the audit's tour `store`, seed 1, in `restore_after_an_election`.

**How it showed.** `false_state`: audit-1 was shown with its session to border:a 18 s after its end. At 187 s its gate and shadow were cut off from its owner, its standby and the controllers. From 195 s to 215 s it was shown as `down`, but with 4 of 4 sessions established. Its owner logged no session's end until the cut was mended, at 215 s.

**Cause.** Read from the code, and not confirmed. `customer_view()` repeats the owner's count, and clears it only if the owner has fallen silent. This owner was on the controllers' side. Why it ended no session for 28 s is not traced, nor whether the restore matters.

**Until it is fixed.** Do not trust `established` while a customer is `down`.

**Test.** `tests/audit/test_audit.py`, with `-k ended_session`. It has not been run, and shows the bug only if the cut parts a customer's nodes in that way. No fix has been tried.
