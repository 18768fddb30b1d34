# A customer's router behind an MPLS core can pass for any tenant

Bug SG3. Fixed. Effect: isolation.

**Found by** an independent test of option B, with BIRD as the office and FRR as its PE and the ASBR, in the config that `perch` prints.

**How it showed.** A service shares a target with `"*"`, and accepts 10.9.2.0/24 only from `tenants: [north]`. An office in the core announces that prefix, and is refused.
It then adds two large communities of AS 0: the name `north`, and one that it copies from the service's own route. Its route is accepted, and it gets the service's packets for north.
A scripted PE behind a reflector did the same, as a sandbox takes such communities for [a reflector's notes](new-export-target-withdraws-all-routes.md).

**Cause.** Across an ASBR a tenant's mark is large communities, which other vendors' PEs take from their customers unchanged. While a mark could only keep a route out, forging one gained nothing. With `tenants` it lets one in.

**Fix.** A name that came by an ASBR only keeps a route out: the policy must take the route with that name and without (`routing/claimed_tenant`).

The same [behind a reflector](router-behind-another-pe-forges-a-mark.md) was fixed later.

**Test.** `test_a_router_behind_the_core_cannot_pass_for_a_tenant` in `tests/interop/test_asbr_isolation.py`.
