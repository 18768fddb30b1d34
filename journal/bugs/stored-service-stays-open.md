# On a shared service that an earlier release stored, one partner can draw another's packets

Bug KN43c. Open. Effect: isolation.

**Found by** a review of [KN43b](partners-on-one-target.md), of which it is the rest.

**How it shows.** A service that 0.2.1 stored imports from several partners, and has no policy that says whose addresses are whose. A partner that announces a part of another's prefix gets the service's packets for it.

**Cause.** Nothing in that config says whose a prefix is. No edit can open it further, [a rollback included](../judging-the-config.md), but none closes it.

**Considered.** Only argued, and not built. Take two sites with the same config, in which one partner announces 10.1.0.0/16 and another 10.1.1.0/24. In the first the /24 is stolen, and in the second it is the partner's own. A sandbox gets the same inputs in both, so any rule either lets the theft in or cuts the honest partner off.
Keeping a prefix for whoever announced it first would stop a later theft. But it makes a thief's claim last once the owner's router restarts, and breaks partners that back each other up.

**Until it is fixed.** Give each such service [an import policy](../../docs/config.md#sharing-a-route-target) that matches each partner's `tenants` and prefixes in one term.

**Test.** `AServiceOfAnEarlierReleaseTakesNoAddressFromTwoPartners` in `tests/controller/whole_config_test.cc`.
