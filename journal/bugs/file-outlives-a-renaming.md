# A file with `based_on` outlived the rollback of a renaming, and then let a rejected tenant in

Bug RG2. Fixed. Effect: isolation.

**Found by** an independent tester, in [the fix of renamings](../tenants-first-names.md).

**How it showed.** A shared policy rejected a renamed tenant. The site was printed, the renaming undone, and the file applied with no conflict. Its term then named nobody.

**Cause.** A renaming gave a new revision only to the customers that it listed. That left out the site, and customers that were written between a renaming and its rollback.

**Fix.** Whatever shows a name that changes gets the revision.

**Cost.** If `site.shared` names the tenant, every node is sent its config again, unchanged.

**Test.** `ThatIsTakenBackMakesAFileThatHasItAConflict` in `tests/controller/whole_config_test.cc`.
