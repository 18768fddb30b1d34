# After going back to 0.2.1, a site's backups could not be restored

Bug KN111c. Fixed. Effect: config.

**Found by** an independent test of the fix of [KN111](restored-target-meets-other-pes.md), which brought it. It was in no release.

**How it showed.** A customer had given up a route target over 120 s before. Every backup that a leader of 0.2.1 then wrote, and every export by that release, was refused by both releases: "this is not what `perch backup` wrote".

**Cause.** Retired targets are stored under an id that no customer can have, and looked like a retired label. So 0.2.1 kept them, and wrote that id into its backups.

**Fix.** They have a field of their own. To 0.2.1 the record holds nothing, so it leaves it out of a backup, and erases it.

**Test.** `test_what_the_last_release_then_backs_up_can_be_restored` in `tests/interop/test_retired_targets.py`.

**Cost.** A site that has had a leader of 0.2.1 again no longer knows its retired targets.
