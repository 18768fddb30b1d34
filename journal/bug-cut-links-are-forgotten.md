# With two links cut, a shadow or a standby is put back again and again on a node that cannot serve

Bug B11. Open.

**How it showed.** In about one seed of 120 of `perch-sim --ordeal second_fault`. At 9f2f967, seed 1473 cut a gate from two of five hosts. The
leader gave the customer a shadow on each of those two in turn, every 1.5 s for ever, though two others were free. So it stayed unprotected, and
some of the handovers took 370 ms. A standby goes round in the same way (seed 1101), and a drain that waits for it neither ends nor is
called blocked (`248 --ordeal cut_drains`). No packet or session was seen to be lost by it.

**Cause.** By the logs, the leader knows that a link is cut only while its two ends share a term. The new term starts, so no move counts as failed.

**Tried.** Standbys that were cut off are now remembered (bug P4), and the drain of seed 248 is blocked, though a move of the gate would end it.
Shadows are not. The leader could remember a cut for a minute after it has replaced a member for it, as it does a failed move.

**Test.** Expected to fail: `tests/sim/forgotten_cut_test.cc`: `ForgottenCut.DoesNotSendTheShadowBackAndForth/2`.

**Cost.** None known.

**Until it is fixed.** If `perch events` shows a customer getting new shadows or standbys without end, move its gate, or drain the nodes that they go to.
