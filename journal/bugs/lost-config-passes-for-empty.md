# A site that awaited its restore passed for one without customers

Bug ST8. Fixed. Effect: config.

**Found by** an independent test of the store, ST8.

**How it showed.** Two sites had an acme, and one had lost its config. `perch delete customer acme` deleted the other's. A stranger was given a running customer's route target, and `perch check` found no collision.

**Cause.** Reads answered from the empty store, and `perch` believed their 404 and empty lists.

**Fix.** Reads of the customers, the borders, the identities and the config get 409 while gates report customers that a blank store lacks.
`perch` then counts the site as missing, except as the recipient of a file.

**Tests.** `tests/sim/lost_writes_test.cc`; `tests/interop/test_fleet_with_a_site_that_lost_its_config.py`.

**Cost.** With a fleet file, a restore needs `--unchecked` if a second site has lost its config too, or if `perch` is of an earlier release.
A site none of whose nodes has called since the loss cannot be told from a new one.
