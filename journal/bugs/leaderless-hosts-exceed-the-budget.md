# With no leader, restarted sandboxes send the reflectors more than `recovery_updates_per_s`

Bug EX1. Open. Effect: routing.

**Found by** [an independent check of the allowances](../allowances-against-the-promises.md). It is what is left of [LD8](budget-has-a-hidden-floor.md).

**How it showed.** With direct peering, two customers restarted on two hosts, and one's router was away. The controller was killed, and the router returned. The reflector got 2,804 prefixes a second of 2,000 allowed. With the controller it did not.

**Cause.** A host with no leader raises a small share to an even one, while a host with a large share keeps it. With many hosts the sum nears 1.8 times the budget.

**Tried.** No fix. Frozen shares would keep the promise, but leave a late recovery a fifth of an even share, which costs it live routes at 80 s.

**Until it is fixed.** With direct peering, set the budget to half of what the reflectors can take.

**Test.** `tests/interop/test_budget_is_exceeded.py`.
