# A customer that is deleted inside its gate's handover tells no peer

Bug B13. Open.

**How it showed.** In `scripts/audit --tour heavy --seed 9107`, a customer was deleted 40 ms after its gate began to move. No peer was sent a
Cease, and a reflector kept its routes for 110 s.

**Cause.** By reading: an I/O node drops a deleted customer at once unless it is running its term. Between the old gate's leaving and the next one's
start neither is, so the owner has no way out.

**Tried.** Nothing yet. The next gate could keep the customer while it pursues its term.

**Test.** Expected to fail: `tests/sim/deletion_in_move_test.cc`: `DeletionInAGatesMove.EndsEverySessionBeforeTheNextGateHasStarted`

**Cost.** None known.

**Until it is fixed.** Do not delete customers while an I/O node drains. The routes go by the peers' timers, within 120 s.
