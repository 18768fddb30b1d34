# Patching turned a dead switch into "healthy"

Bug V1. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** A customer's only switch was cut off and the status said so. After every node had been restarted it was `healthy`, and
the alert had ended.

**Cause.** That a switch has ever answered was kept only in memory, so it was taken for one that was never set up.

**Fix.** The leader keeps the switches that have ever answered in etcd, for as long as the config names them.

**Test.** `tests/interop/test_true_answers.py`:
`test_a_dead_switch_is_still_reported_after_every_node_has_been_restarted`.

**Cost.** One more key, written when a switch first answers or leaves the config.
