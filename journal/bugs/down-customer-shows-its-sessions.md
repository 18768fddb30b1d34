# A customer whose owner is cut off from its gate is shown with all its sessions established

Bug G616. Fixed. Effect: status.

**Found by** the audit's tour `store`, seed 1, in `restore_after_an_election`.

**How it showed.** `false_state`: audit-1 was shown with its session to border:a 18 s after its end. At 187 s its gate and shadow were cut off from its owner, its standby and the controllers. From 195 s to 215 s it was shown as `down`, but with 4 of 4 sessions established. Its owner logged no session's end until the cut was mended, at 215 s.

**Cause.** An owner stops its timers while it does not hear its gate, so that sessions can outlast a failover. It therefore counts them as established for as long as the cut lasts.
`customer_view()` repeated that count, and cleared it only if the owner had fallen silent.

**Fix.** A customer that is `down` or `waiting` is shown with no session established. `perch show peers` still gives the owner's own view.

**Test.** `Customer.WhoseOwnerIsCutOffFromEveryGateIsShownWithNoSession`, and `tests/audit/test_audit.py` with `-k ended_session`. That passed in its one run, which was after the fix.

**Cost.** Sessions that outlast a short outage are not counted during it.
