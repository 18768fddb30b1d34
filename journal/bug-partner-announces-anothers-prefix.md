# A partner of a shared service can announce another partner's prefix

Bug KN43. Limit. Effect: isolation.

**Found by** a reading of the project's own records, KN43.

**How it showed.** A service imported the routes of acme and of a bank, with no policy. The bank announced a part of acme's prefix, and the service's packets for that part went to the bank.

**Why it cannot be fixed.** Partners choose their own addresses. Take two histories. In one, the bank announces a part of what is acme's. In the other, the part is the bank's, and acme announces an aggregate around it, or has handed it over.
The config and the routes are the same in both, in the same order, so any design treats them alike, and is wrong in one. Only the operator can add what tells them apart, and `vpn.import_policy` is where.
To import nothing without such a policy would cut off every stored extranet.

The packets are the service's own, and go to a tenant that it has named. [Acme's never reach the bank](bug-strangers-meet-in-a-shared-service.md). That a former partner can send for 120 s more is
[what is promised](../docs/backbone.md#who-may-send-into-a-vpn) of every PE.

**Test.** `TakeNotTheServicesPacketsForEachOtherIfItsPolicySaysWhoseThePrefixIs` in `tests/forwarding/strangers_test.cc`.
