# A clone of a node, run for 3 s, leaves the leader making terms without end

Bug G4. Open.

**How it showed.** One customer went through 26,818 epochs in 94 s, and the status flickered with no cause named.

**Cause.** Peers keep the original as gone for good, while each of its own reports erases that proof.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_cloned_node.py`: `test_the_site_settles_when_the_clone_has_gone`.

**Until it is fixed.** Restart the original after a clone has run.
