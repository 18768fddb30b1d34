# An edit of a backup outlasts a rollback to before the restore

Bug F12d. Open. Effect: status.

**Found by** a tester.

**How it showed.** A route target was taken out of a backup of revision 3, which was then restored to an empty site. `perch history` showed
no change for the restore. `perch rollback 3` succeeded with "0 changed", and the target, which revision 3 had, did not come back.

**Cause.** A restore to an empty site takes the backup's config for that of the last revision in the backup's history. Nothing ties the two.

**Options.** A checksum of the config among the records would show the edit, and a rollback past it could be refused. It must not depend on
how a release prints or stores config, or every older backup looks edited. A second copy of the config would allow a true undo, but
the largest site's backup has no room for it.

**Until it is fixed.** If you edit a backup, keep the original. To undo the edit, apply the customer's old config: a rollback does not.

**Test.** `tests/daemon/test_export.py`: `test_a_rollback_past_the_restore_of_an_edited_backup_gives_that_revision_or_is_refused`.
