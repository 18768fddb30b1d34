# Drains and new shadows try the same unreachable nodes for ever

Bug N6. Open.

**How it showed.** With two hosts cut off from the others, or one link between I/O nodes cut, a drain was still running after ten minutes
and hundreds of failed moves, under a `healthy` status.

**Cause.** A host is shunned for 10 s while a try takes 15 s, and a handover that is called off shuns nobody.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/unreachable_target_test.cc`: `UnreachableHosts.TwoHoldUpNoDrain`,
`UnreachableHosts.TwoKeepNoCustomerFromANewShadow`, `UnreachableIoNode.HoldsUpNoDrainThatAThirdCouldTake`.

**Until it is fixed.** Look for repeated `move_failed` in `perch events`, and drain the target that they name.
