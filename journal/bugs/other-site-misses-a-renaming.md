# A site was not told of a renaming if it had the new name in a list already

Bug RG1. Fixed. Effect: isolation.

**Found by** an independent tester, in [the fix of renamings](../tenants-first-names.md).

**How it showed.** A service rejected both of a tenant's names. After a renaming in another site, the old one was taken out of its file. The term then matched nobody, and 40 of 40 packets for a bank went to that tenant.

**Cause.** `perch` asked the other sites only for a name that the site had never heard.

**Fix.** It asks for every list that is not stored just so, if that has a tenant with no customer in the site. `perch check` finds a list that has only the new name.

**Cost.** Such a change needs `--unchecked` while a site is unreachable.

**Test.** `test_sites_agree_on_a_renamed_tenant` in `tests/cli/test_fleet.py`.
