# The apply that brings a site's first `internet_targets` can give a stranger another site's public prefix

Bug VA4. Fixed. Effect: isolation.

**Found by** an independent test of [the fix for KN37](api-gives-away-another-sites-prefix.md), VA4.

**How it showed.** One apply had both `internet_targets` and the site's first Internet customer. It stored a prefix that another tenant announced in another site. In two applies, the second was refused.

**Cause.** A border asks for other sites' claims only once its own site has `internet_targets`, so it had none when the leader asked.

**Fix.** Every border holds the claims, whether or not its site sells Internet access.

**What it does not cover.** An apply that also brings a site's first borders, or its first session to the backbone, finds the site still cut off. Only `perch` compares that one.

**Test.** `ABorderKnowsOtherSitesClaimsBeforeItsSiteSellsInternetAccess` in `tests/border/internet_test.cc`, and `tests/interop/test_first_internet_apply_is_unchecked.py`.

**Cost.** Every site with borders asks its reflectors for one more target, and each border holds a route for each public prefix of the other sites.
