# The API gives a stranger another site's public prefix, and with it that customer's packets

Bug KN37. Fixed. Effect: isolation.

**Found by** a reading of the project's own records, KN37.

**How it showed.** A bank in one site had 203.0.113.0/24. In another, a provisioner's `POST /v1/apply` gave a stranger 203.0.113.0/25, and the Internet's answers to the bank arrived at the stranger's router.

**Cause.** [Only `perch` compares sites](internet-collisions-between-sites.md). By reading, a rollback or two applies at once do the same, and so does another site's Internet target.

**What was considered.** A gateway could filter the later of two claims. But after a restart it cannot know which that is, and other vendors' gateways would filter neither.

**Fix.** Sites share routes. A public route now has a digest of its tenant, and a border holds all of them, even with no gateway in its site. Before an apply, rollback or restore gives a customer a public prefix,
the leader asks both borders for those that overlap it, and refuses if one is a stranger's.

**What no fix can cover.** A site [must take changes with no other](../../docs/fleet.md). If it is cut off, or two sites are asked at once, it has the same state and input whether or not a stranger has the prefix.

**What this one does not.** The holder's route had to be at a border. [Claims](silent-holder-loses-its-prefix.md) have since taken the routes' place in this check, and ended the last two costs below.

**Test.** `KeepOtherSitesPublicPrefixesFromStrangers` in `tests/controller/borders_test.cc`; `ABorderKnowsOtherSitesPublicPrefixesThoughItsSiteHasNoGateway` in `tests/border/internet_test.cc`;
`tests/interop/test_api_gives_away_another_sites_prefix.py`.

**Cost.** Such a change takes up to 0.1 s longer, or 2 s if a border hangs. Eight bytes in each public UPDATE, which 0.2.0 overlooks. Every border of a site that sells Internet access stores all sites' public routes.
