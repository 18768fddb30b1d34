# Patching turns a dead switch into "healthy"

Bug V1. Open.

**How it showed.** A customer's only switch was cut off and the status said so. After every node had been restarted it was `healthy`, and
the alert had ended.

**Cause.** That a switch has ever answered is kept only in memory, so it is taken for one that was never set up.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_true_answers.py`:
`test_a_dead_switch_is_still_reported_after_every_node_has_been_restarted`.

**Until it is fixed.** After a patch, look at the line "Switches" of `perch status`, and not only at its verdict.
