# Live routes are withdrawn from the backbone while seven eighths of the recovery budget lie unused, if other customers have a router switched off

Bug LD1. Fixed. Effect: routing.

**Found by** an independent test under load, LD1.

**How it showed.** Beside 40 small customers with an absent router, a full table was sent at an eighth of the budget. Border B
withdrew about 300,000 of its routes.

**Cause.** `fair_shares` gives every host with a recovering customer the same share, even if it has nothing to send.

**Fix.** With borders, hosts [need no share](pacing-floods-the-reflectors.md). For direct peering, each host reports whether its share has kept routes waiting in the last
second, and the leader divides the budget among those.

**Test.** `Failure.TheBudgetGoesToTheRecoveringHostThatHasRoutesWaiting` and `tests/interop/test_budget_goes_to_idle_hosts.py`.

**Cost.** A field in each report. A host of release 0.2.0 still takes a share whenever it recovers.
