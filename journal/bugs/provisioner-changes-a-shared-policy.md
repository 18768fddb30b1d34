# A provisioner's renaming changed `site.shared`, and it could not undo that

Bug QO5. Fixed. Effect: security.

**Found by** an independent tester.

**How it showed.** A shared policy named the tenant. The renaming rewrote it, and the same token's rollback got 403.

**Cause.** An edit might change the site unless its handler said otherwise.

**Fix.** [A tenant keeps its first name](../tenants-first-names.md), so no policy is rewritten. An edit may now change the site only if its handler says so.

**Cost.** None.

**Test.** `NeedsNoChangeOfTheSiteAndAProvisionerCanUndoIt` in `tests/controller/whole_config_test.cc`.
