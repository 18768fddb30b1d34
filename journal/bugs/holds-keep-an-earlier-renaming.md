# After an upgrade, the holds that an earlier renaming moved stay with the new name

Bug RG8. Open. Effect: recovery.

**Found by** an independent tester.

**How it shows.** The trial of a deletion does not lapse, and its rollback and a restore of the earlier backup are refused. Once the renaming is rolled back, a new tenant with the new name may take the held target, and its former user may not.

**Trigger.** Under 0.3.0, one of a tenant's customers is deleted, and the tenant is renamed. The site is then upgraded.

**Cause,** as read. That release moved the holds to the new name, and back at a rollback. The code for that is gone, but the holds that it wrote are not.

**Until it is fixed.** End all trials before the upgrade, and rename tenants only after it. If you roll back an earlier renaming, give its new name to no other tenant.

**Test.** `tests/interop/test_holds_keep_an_earlier_renaming.py`. It needs the last release's programs, and was not replayed. The tester saw it with a later build from before tenants kept their first names, in place of the release.
