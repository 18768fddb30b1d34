# A customer's router behind another vendor's PE can pass for any tenant

Bug AB1. Open. Effect: isolation.

**Found by** the test that found [the same behind an ASBR](bug-router-behind-the-core-forges-a-mark.md), of which it is the remainder.

**How it shows.** A service shares a target with `"*"`, and accepts a prefix only from `tenants: [north]`. A route from another vendor's PE has that name in large communities of AS 0, and is accepted.

**Cause.** A sandbox takes those for [a reflector's notes](bug-new-export-target-withdraws-all-routes.md). It cannot tell who wrote them, nor another site's sandbox from another vendor's PE.

**Until it is fixed.** Have those PEs [delete the marks](../docs/other-pes.md#what-other-pes-need) from their customers' routes, or give their VPNs a target of their own.

**Test.** `test_nor_can_one_behind_another_vendors_pe` in `tests/interop/test_asbr_isolation.py`.
