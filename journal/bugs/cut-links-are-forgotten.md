# With two links cut, a shadow or a standby was put back again and again on a node that could not serve

Bug B11. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In about one seed of 120 of `perch-sim --ordeal second_fault`. At 9f2f967, seed 1473 cut a gate from two of five hosts. The
leader gave the customer a shadow on each of those two in turn, every 1.5 s for ever, though two others were free. So it stayed unprotected, and
some of the handovers took 370 ms. A standby went round in the same way (seed 1101), and a drain that waited for it was blocked though a move of the
gate would have ended it (`248 --ordeal cut_drains`).

**Cause.** Nodes watched a link only while its two ends shared a term. The new term started, so no move counted as failed.

**Fix.** The leader can put a link on trial: its ends then watch it as if they shared a term. A link that is found cut stays on trial until it is
mended, so placement knows of it for exactly as long as it is true, under any leader. A planned term waits for the trials of its new links. The
timed memory of cut standbys is gone. A target that would leave the customer with no possible standby is refused, and a gate that reaches only its
drained standby goes by way of that to the other I/O nodes. A gate that reaches no host that could be the shadow moves too. What no move can mend is
[bug P10](member-that-reaches-none-of-its-kind.md).

**Test.** `tests/sim/forgotten_cut_test.cc`: `ForgottenCut.DoesNotSendTheShadowBackAndForth`. `tests/sim/link_trials_test.cc`: all.

**Cost.** A cut link carries heartbeats for as long as it is cut. The leader has a new order and the nodes' reports two new lists, so all nodes
must have them; moves to a node that lacks them wait 5 s. A repair still waits for no trial, and may use a cut link once.
