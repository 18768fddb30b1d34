# A renaming parted a VPN while one office's hosts heard no controller

Bug QD1. Fixed. Effect: routing.

**Found by** an independent tester.

**How it showed.** About 300 packets were lost over 6 s, until the leader had moved that customer.

**Cause.** That of [VP1](renaming-withdraws-live-routes.md): the two offices had different names until both had the revision.

**Fix.** [A tenant keeps its first name](../tenants-first-names.md), so it does not matter when a node hears.

**Cost.** See there.

**Test.** `ChangesNothingThatNodesAreSent` in `tests/controller/whole_config_test.cc`.
