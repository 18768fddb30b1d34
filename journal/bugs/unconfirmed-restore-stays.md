# A restore that was never confirmed was not rolled back

Bug F12c. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** After `perch restore --confirm-within 2` to an empty site, the customers stayed. The status said that the revision
"is rolled back as soon as it can be", and it went on awaiting confirmation, which keeps out every other change.

**Cause.** To put the backup's history before it, the restore was rewritten as a revision that changes nothing. So there was nothing to undo.

**Tried.** Keeping the restore's undo and dropping the earlier ones. A rollback to the backup's last revision needs only that undo, and
deleted every customer. Taking no history would lose it without a word, and refusing the flag would break scripts.

**Fix.** The restore is rewritten when it is confirmed. Until then the earlier revisions are listed, and a rollback to one is refused.

**Test.** `tests/daemon/test_export.py`: `test_a_restore_to_an_empty_site_lasts_only_if_it_is_confirmed`.

**Cost.** A scan of at most 100 revisions for each that is listed.
