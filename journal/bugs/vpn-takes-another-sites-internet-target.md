# In a site that sells no Internet access, the API gives a VPN another site's Internet target

Bug KN37c. Fixed. Effect: isolation.

**Found by** a reading of [the fix for KN37b](silent-holder-loses-its-prefix.md).

**How it showed.** A site with no `internet_targets` accepts a customer that imports another site's `defaults`. By reading, that VPN is then sent the Internet's default route.

**Cause.** Only `perch` compares sites, and this site does not know that the target is special.

**Considered.** Asking for [a comparison](../public-prefixes-need-a-yes.md) of every hand-written target, which would stop all ordinary provisioning by the API. Naming the targets in each claim, which fails open as claims do.

**Fix.** The sandbox need not know the other site's targets. A route that has a sandbox's mark, that sandbox's public RD and no tenant is one of the Internet's, and is imported only on account of `internet`.
The other way was closed already: a VPN's routes name its tenant, so no gateway takes them. The API still accepts the target, which now draws nothing, and `perch check` still names the collision.

**Test.** `Internet.IsNotLetIntoAVpnThatHasItsTargetsInASiteThatSellsNone` in `tests/border/internet_test.cc`. It replaces one that asked for a refusal, which no site can give by itself.
