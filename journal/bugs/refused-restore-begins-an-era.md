# A restore that was refused suspended the site's tokens

Bug CR7. Fixed. Effect: recovery.

**Found by** an independent test, CR7.

**How it showed.** A backup of a site with another `number` was refused as invalid. A provisioner's token then got "suspended, since the
site has lost writes".

**Cause.** A backup from a later revision begins an era, and did so before its edit was checked.

**Fix.** Such a restore is rehearsed first, and begins the era only if it would be stored. In the new era it may still have to wait for an
I/O node.

**Test.** `RefusedRestore.BeginsNoEra` in `tests/controller/stored_changes_test.cc`;
`tests/interop/test_refused_restore_suspends_tokens.py`.

**Cost.** A restore that begins an era is planned twice.
