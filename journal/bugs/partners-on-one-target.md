# Partners that reach a shared service by one route target can announce each other's prefixes

Bug KN43b. Fixed. Effect: isolation.

**Found by** the work on [KN43](partner-announces-anothers-prefix.md), of which it is the rest.

**How it showed.** A service imports one target that it shares with several tenants, or with `*`. Any of them can announce a part of another's prefix, and gets the service's packets for it.

**Cause.** A policy cannot match a route's tenant, so nothing can say whose a prefix is.

**Considered.** A refusal alone, which does harm: a spoke that imports `{target: T, with: ["*"]}` has the same config as a service that takes its partners by T, and would have had no way to say what it means.
Refusing only where two exporters are known, which misses every partner in another site. A default in the sandbox, such as first come, first served, which lets whoever comes first keep another's prefix.
Prefixes for each tenant in `vpn.shared_targets`, which is a second, weaker language for what a policy does.

**Fix.** A term of `vpn.import_policy` can match `tenants`, by the mark that each route already has. A config is refused if it could accept one address from two partners that no one term names together.
The members of an extranet are one VPN by their own word, so that needs no policy, and no new format. A config that is stored, in a backup or in the history stays as it is, as for KN43.

The condition needs format 6, and now any customer's config can raise the site's format. A policy's digest is of its oldest format, or a live upgrade would have found none of its policies.

**Test.** `IsRefusedIfItsPartnersComeByOneTarget` and `MayTakeAllByOneTargetIfItSaysWhichTenantHasWhichAddresses` in `tests/controller/shared_service_test.cc`; `OnOneTargetAnnounceOnlyWhatTheImportPolicyGivesEach` in `tests/bgp/tenant_test.cc`.

**Cost.** A new hub or spoke of several tenants needs a policy.
