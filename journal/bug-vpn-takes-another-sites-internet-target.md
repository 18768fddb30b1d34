# In a site that sells no Internet access, the API gives a VPN another site's Internet target

Bug KN37c. Open. Effect: isolation.

**Found by** a reading of [the fix for KN37b](bug-silent-holder-loses-its-prefix.md).

**How it shows.** A site with no `internet_targets` accepts a customer that imports another site's `defaults`. By reading, that VPN is then sent the Internet's default route.

**Cause.** Only `perch` compares sites, and this site does not know that the target is special.

**Considered, not tried.** Asking for [a comparison](public-prefixes-need-a-yes.md) of every hand-written target, which would stop all ordinary provisioning by the API. Naming the targets in each claim, which fails open as claims do.

**Until it is fixed.** Give every site the same `borders.internet_targets`, whether or not it sells Internet access.

**Test.** The last in `tests/interop/test_public_prefix_needs_a_yes.py`.
