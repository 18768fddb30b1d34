# The API can give a stranger another site's public prefix while nobody announces it

Bug KN37b. Fixed. Effect: isolation.

**Found by** a reading of [the fix for KN37](api-gives-away-another-sites-prefix.md).

**How it showed.** A bank had 203.0.113.0/24, and its router had withdrawn it. In another site, `POST /v1/apply` gave a stranger half of it.

**Cause.** The leader knew other sites only by their public routes.

**Fix.** A sandbox announces each of its `public_prefixes` for as long as it has it, as a claim. The borders hold the claims in place of all public routes, and the leader asks as before.

| a claim has | because |
| --- | --- |
| the target 192.0.0.8:1 | The dummy address of RFC 7600 is nobody's, so no gateway of any vendor or release imports it. To a reflector it is a target like any other. |
| an RD of its own | Under the public RD it could have stood in for a withdrawn route. But a withdrawal would then be a change of targets, which [some reflectors mishandle](new-export-target-withdraws-all-routes.md). |
| its tenant's name | A stranger's sandbox refuses it, even if it is given that target. |
| the holder's mark, which public routes no longer have | A VPN that is given that target claims nothing. |

**What it does not cover.** Nothing is heard of a site that is cut off, and a sandbox that is down or runs 0.2.0 claims nothing.
A site with no `internet_targets` does not know the others' either, so [only `perch`](internet-collisions-between-sites.md) keeps its VPNs off those.

**Test.** The last two in `tests/interop/test_api_gives_away_another_sites_prefix.py`, with BIRD, FRR and GoBGP as reflectors. In `tests/border/internet_test.cc`, `APrefixWithNoRouteIsClaimedUntilItIsGivenUpAndDrawsNoPackets` and the two after it.

**Cost.** Borders and reflectors hold one more route for each public prefix. If a sandbox goes back to 0.2.0 and loses a prefix there, the claim stays until its sessions to the borders are cleared.
