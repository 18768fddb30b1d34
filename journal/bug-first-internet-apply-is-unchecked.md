# The apply that brings a site's first `internet_targets` can give a stranger another site's public prefix

Bug VA4. Open. Effect: isolation.

**Found by** an independent test of [the fix for KN37](bug-api-gives-away-another-sites-prefix.md), VA4.

**How it showed.** One apply had both `internet_targets` and the site's first Internet customer. It stored a prefix that another tenant announced in another site. In two applies, the second was refused.

**Cause.** A border asks for other sites' claims only once its own site has `internet_targets`, so it had none when the leader asked.

**What was considered.** Every border could always hold the claims. That changes what each site without Internet access asks of its reflectors, and has not been tried.

**Until it is fixed.** Apply `internet_targets` by itself, and the first `public_prefixes` some seconds after that is in effect. Or apply with a context of the whole fleet, so that `perch` compares the sites.

**Test.** `tests/interop/test_first_internet_apply_is_unchecked.py`.
