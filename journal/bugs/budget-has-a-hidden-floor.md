# A low `recovery_updates_per_s` is accepted and exceeded sixfold

Bug LD8. Fixed. Effect: routing.

**Found by** an independent test under load, LD8.

**How it showed.** With a budget of 5,000 updates a second, the reflector got nearly 30,000.

**Cause.** Each host raises its share to 10,000 a second.

**Fix.** The floor is gone, and a slice is a tenth of a second's share at most. The floor was for recoveries without a leader. A host that has none
may now use the budget divided by the number of hosts.

**Test.** `RecoveryBudget.KeepsToALowRateAndSaysThatItIsShortOnlyWhileItSends` and `tests/interop/test_budget_has_a_hidden_floor.py`.

**Cost.** A low budget now is slow. If the leader is lost during a recovery, hosts that had a larger share keep it, so the sum can be up to 1.8 times the budget until there is another.
