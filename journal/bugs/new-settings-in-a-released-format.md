# Two new settings claimed a format that 0.3.0 speaks without them

Bug FM7. Fixed. Effect: config.

**Found by** reading what had changed since 2e35e728, when that commit was named 0.3.0.

`site.own_rds` and `core.other_sandboxes` were marked as format 6 while 0.3.0 was still to come. The release speaks format 6 and knows neither.
So a site with some nodes of 0.3.0 would have accepted them, and `perch patch --to` would have let a site that has them go back. Hosts of 0.3.0 refuse such config, and its controllers do not lead. This was read, and not run.

**Fix.** They take format 7, which a site enters only by using one of them.

**Test.** `Backbone.ItsSettingsAreRefusedWhileANodeHasAReleaseThatLacksThem`, and against the real release the long `tests/interop/test_upgrade_keeps_what_is_now_refused.py`.
