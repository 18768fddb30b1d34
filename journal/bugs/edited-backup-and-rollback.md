# An edit of a backup outlasts a rollback to before the restore

Bug F12d. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** A route target was taken out of a backup of revision 3, which was then restored to an empty site. `perch history` showed
no change for the restore. `perch rollback 3` succeeded with "0 changed", and the target, which revision 3 had, did not come back.

**Cause.** A restore to an empty site took the backup's config for that of the last revision in the backup's history. Nothing tied the two.

**Options.** A second copy of the config would allow a true undo, but the largest site's backup has no room for it. A digest of the file's
bytes would depend on no release, but would take a backup that had passed through any JSON library for edited.

**Fix.** The records carry a digest of the config's canonical form, which leaves defaults out. If it no longer matches, the history comes back without
its undos, the restore is listed as changing every customer, and a rollback past it is refused. A release that printed old settings differently would
have the same effect on older backups, which errs on the safe side.

**Test.** `tests/daemon/test_export.py`: `test_a_rollback_past_the_restore_of_an_edited_backup_gives_that_revision_or_is_refused`.
