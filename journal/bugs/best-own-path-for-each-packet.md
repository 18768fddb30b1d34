# Packets from the backbone for a prefix with many paths saturated a host

Bug R44. Fixed. Effect: overload.

**Found by** a tester.

**How it showed.** 900 routers of a hub announced a prefix that lost to a spoke's route. With 15,000 packets a second for it from the backbone, the hub's host was saturated, and a bystander lost 83% of its packets and its sessions.

**Cause.** [V23's fix](strangers-meet-in-a-shared-service.md) chose the best of the customer's own paths afresh for each packet.

**Fix.** It is chosen once, with the list's best path, if that leads to another PE. No format changes.

**Test.** `tests/routing/paths_test.cc`: `AListThatLeadsToAnotherPeKnowsItsBestOwnPath`. It checks that the choice is kept, not what a packet costs.

**Cost.** A second choice when such a list changes. What else such a packet paid for is [V24](packets-search-all-paths.md).
