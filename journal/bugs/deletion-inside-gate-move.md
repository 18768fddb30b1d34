# A customer that was deleted inside its gate's handover told no peer

Bug B13. Fixed. Effect: routing.

**Found by** the audit.

**How it showed.** In `scripts/audit --tour heavy --seed 9107`, a customer was deleted 40 ms after its gate began to move. No peer was sent a
Cease, and a reflector kept its routes for 110 s.

**Cause.** An I/O node dropped a deleted customer at once unless it was running its term. Between the old gate's leaving and the next one's
start neither is, so the owner had no way out.

**Fix.** A node that is pursuing a term keeps the customer too, for the same 10 s at most. No rule of ownership changes.

**Test.** `tests/sim/deletion_in_move_test.cc`: `DeletionInAGatesMove`, whose case with lost `LeaveAck`s showed it.

**Cost.** None known.
