# A site that had lost its disks took another site's backup

Bug A51. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** `perch restore` with the context file of one site and the backup of another succeeded, which deletes
the customers that the site is still running.

**Cause.** The leader compares the backup's name with the stored site's, and a blank site has none.

**Fix.** `perch` refuses a backup for a blank site if its name is not that of the context and it names none of the I/O
nodes that the site hears, unless the site is chosen with `--site` or `PERCH_SITE`. The two names need not be the same,
so the leader cannot insist on it, and a client of the API is not checked.

**Test.** `tests/daemon/test_controller_recovery.py`:
`test_an_empty_site_takes_another_sites_backup_only_if_it_is_named`.

**Cost.** A site whose config has another name than its context needs `--site` for such a restore, if none of its old
I/O nodes runs.
