# A repeated `apply --prune --wait` said "in effect" too early

Bug ST10. Fixed. Effect: status.

**Found by** an independent test of stored config, ST10.

**How it showed.** With the pruned customer's nodes stopped, the first run failed with "not yet in effect", and the second exited 0.

**Cause.** `--wait` awaited only the deletions in its own answer, and a repeat has none.

**Fix.** A prune waits for every customer and every earlier deletion, as a restore does.

**Test.** `tests/interop/test_repeated_prune_does_not_wait.py`.

**Cost.** It waits for the borders too.
