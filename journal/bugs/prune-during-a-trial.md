# A prune was acknowledged during a trial, and its customer came back

Bug ST4. Fixed. Effect: config.

**Found by** an independent test of stored config, ST4.

**How it showed.** `apply --prune --confirm-within 3s` deleted a customer. The same file with `--prune` alone exited 0. The trial lapsed,
and the customer was back.

**Cause.** The handler turned a prune into a list of the customers that exist. That was empty the second time, so the edit seemed not to
overlap the trial.

**Fix.** The edit says that it prunes, and the catalog works out the deletions. It overlaps a trial of any customer.

**Test.** `Prune.IsRefusedWhileItsDeletionIsOnlyOnTrial` in `tests/controller/stored_changes_test.cc`;
`tests/interop/test_prune_during_a_trial.py`.

**Cost.** None.
