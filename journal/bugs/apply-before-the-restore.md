# A plain apply to a site that awaited its restore deleted the running customers

Bug AP5. Fixed. Effect: config.

**Found by** an independent test of the API's clients and the upgrade, AP5.

**How it showed.** With `config_lost` in the status, an apply of the site and one new customer succeeded, and the others were gone within 6
s. The placements were empty and called whole, `show` and `disable` knew no such customer, and a drain waited for ever.

**Cause.** A blank site's first config makes strays of all that it lacks, and `apply` did not ask whether a restore was awaited. In a fleet,
`perch` overlooked the site's refusal to list its customers for any file, not only a backup.

**Fix.** All of these get 409. An apply with `prune` or `force` goes ahead, for an operator who has files but no backup. The leader can
refuse only once a node has called it; in a fleet, `perch` also waits the 3 s in which they do.

**Tests.** `tests/controller/awaited_restore_test.cc`, `tests/interop/test_apply_to_a_site_that_awaits_its_restore.py`.

**Cost.** A recovery from files needs one of those flags.
