# Live routes are withdrawn from the backbone while seven eighths of the recovery budget lie unused, if other customers have a router switched off

Bug LD1. Open. Effect: routing.

**Found by** an independent test under load, LD1.

**How it showed.** Beside 40 small customers with an absent router, a full table was sent at an eighth of the budget. Border B
withdrew about 300,000 of its routes.

**Cause.** `fair_shares` gives every host with a recovering customer the same share, even if it has nothing to send.

**Until it is fixed.** Disable neighbours that are switched off, or raise `recovery_updates_per_s`.

**Test.** `tests/interop/test_budget_goes_to_idle_hosts.py`. No fix has been tried.
