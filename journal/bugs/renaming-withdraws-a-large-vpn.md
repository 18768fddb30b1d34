# Renaming a tenant lost packets for as long as its routes took to be sent again

Bug QI1. Fixed. Effect: routing.

**Found by** an independent tester.

**How it showed.** Each router was sent a withdrawal of every route of the other office: 100,001 routes were away for 2 to 3 s.

**Cause.** That of [VP1](renaming-withdraws-live-routes.md).

**Fix.** [A tenant keeps its first name](../tenants-first-names.md).

**Cost.** See there.

**Test.** `ChangesNothingThatNodesAreSent` in `tests/controller/whole_config_test.cc`.
