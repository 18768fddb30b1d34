# Partners that reach a shared service by one route target can announce each other's prefixes

Bug KN43b. Open. Effect: isolation.

**Found by** the work on [KN43](bug-partner-announces-anothers-prefix.md), of which it is the rest.

**How it shows.** A service imports one target that it shares with several tenants, or with `*`. Any of them can announce a part of another's prefix, and gets the service's packets for it.

**Cause.** A policy cannot match a route's tenant, so nothing can say whose a prefix is.

**Considered, not tried.** Refusing such a service, which is also how a hub and its spokes are written. Prefixes for each tenant in `vpn.shared_targets`, checked on import; that is the likely fix.

A refusal alone does harm. A service's customer that imports `{target: T, with: ["*"]}` has the same config as a service that takes its partners by T, and only other sites know who exports it.
And as every user of a target must name every other, refusing lists would drive operators to `*`. So a policy must first be able to match `tenants`. That needs a new format, or a host of 0.2.1 would overlook it and accept all.

**Until it is fixed.** Give each partner a target of its own, which only it is named for.

**Test.** `SharedService.IsRefusedIfItsPartnersComeByOneTarget`.
