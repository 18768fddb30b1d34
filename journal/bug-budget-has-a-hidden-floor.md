# A low `recovery_updates_per_s` is accepted and exceeded sixfold

Bug LD8. Open. Effect: routing.

**Found by** an independent test under load, LD8.

**How it showed.** With a budget of 5,000 updates a second, the reflector got nearly 30,000.

**Cause.** Each host raises its share to 10,000 a second.

**Until it is fixed.** Count on 10,000 updates a second for each host that recovers customers.

**Test.** `tests/interop/test_budget_has_a_hidden_floor.py`. No fix has been tried.
