# After a merger was rolled back, the other tenant had the first one's held targets

Bug QI9. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** The florist took the target of the bank's deleted customer at once, and got the route of its office on another PE. The bank was refused it.

**Cause.** `rename_holds()` moved the holds to the new name, and could not tell which to move back.

**Fix.** No hold is ever renamed. [A tenant keeps its first name](../tenants-first-names.md), and in a merger they stay with the former tenant.

**Cost.** The merged tenant is a stranger to what the former one had given up.

**Test.** `ThatIsAnothersLeavesTheHoldsWithTheFormerTenant` in `tests/controller/whole_config_test.cc`.
