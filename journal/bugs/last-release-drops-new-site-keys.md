# A leader of 0.2.1 dropped `site.own_rds` and `core.other_sandboxes`

Bug TT3. Fixed. Effect: config.

**Found by** an independent test of the way back with [those](other-pe-with-the-same-rd.md) [keys](router-behind-another-pe-forges-a-mark.md) set.

**How it showed.** A controller of 0.2.1 leads such a site, where [the manual](../../docs/releases.md#formats) says that it refuses to. Once it has stored a new customer, both keys are gone, also after the next upgrade.
The site's revision is what it was, and the history shows no change. No traffic is harmed. A new customer's RD by hand is refused again, and a new policy with `tenants` filters the partners in other sites.

**Cause.** The keys were tagged fields of format 5, which an older reader may overlook. It wrote the site back without them. The release's other new keys are marked as format 6.

**Fix.** So are these two (`since` in `src/config/site.h`). They are refused until every node is upgraded. While a site has one, `perch patch --to` refuses 0.2.1, and its controllers do not lead.

**Test.** `test_a_leader_of_the_last_release_does_not_drop_the_new_keys` in `tests/interop/test_upgrade_keeps_what_is_now_refused.py`. The test before it went back with the keys set, and now takes them out first. The one after it has a mixed site refuse them.

**Cost.** While a site is mixed, a new customer's hand-written RD must hold its sandbox's address, or be one that the site hands out, as the lab's are. Stored customers keep theirs, also when the list is taken out to go back.
