# A customer's router behind another vendor's PE could pass for any tenant

Bug AB1. Fixed. Effect: isolation.

**Found by** the test that found [the same behind an ASBR](router-behind-the-core-forges-a-mark.md), of which it is the remainder.

**How it showed.** A service shares a target with `"*"`, and accepts a prefix only from `tenants: [north]`. A route from another vendor's PE has that name in large communities of AS 0, or in the extended ones themselves, and is accepted.

**Cause.** A sandbox believed whatever name a route had. PEs pass their customers' communities on.

**Considered.**

| | |
| --- | --- |
| Believing a name only beside the sandbox's mark | The router can write that too, with its PE's address. |
| Taking no marks from large communities | Leaves the extended ones, and breaks [a reflector's notes](new-export-target-withdraws-all-routes.md). |
| The border vouches for what it has from clients and joined sites | Needs no config there, but sites that meet at a reflector would need a list anyway, and two borders' copies would cease to match. |
| Believing every name in a site that has no reflector | Its first reflector would then filter the partners in joined sites, long after anybody had tested them. |
| Signing the name | Needs one secret in all sites, and room in each route. |

**Fix.** A router cannot choose its route's next hop. So a name is believed only if that is in `core.sandbox_addresses`, or in the new `core.other_sandboxes`. Any other is a claim, as an ASBR's is (`routing/claimed_tenant`).
The same goes for the last route by which a PE stays known. A change that would leave one of the site's own customers outside those lists is refused, if any policy matches `tenants`.

**Test.** `test_nor_can_one_behind_another_vendors_pe` in `tests/interop/test_asbr_isolation.py`; `NameFromElsewhere` in `tests/bgp/tenant_test.cc`; `APoolCannotMoveAwayFromAPartnerWhoseNameCounts` in `tests/controller/backbone_test.cc`.

**Cost.** A service that names partners in other sites must be told those sites' pools, and filters their routes until it is. No release had `tenants`, so no stored config changes its meaning.
