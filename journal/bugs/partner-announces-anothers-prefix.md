# A partner of a shared service could announce another partner's prefix

Bug KN43. Fixed. Effect: isolation.

**Found by** a reading of the project's own records, KN43.

**How it showed.** A service imported the routes of acme and of a bank, with no policy. The bank announced a part of acme's prefix, and the service's packets for that part went to the bank.

**Cause.** Partners choose their own addresses, so only the operator can say whose a prefix is, and nothing made it say so. This was first listed as a limit. But that Perch cannot guess the owner does not keep it from asking.

**Fix.** A customer that imports targets with different partners is refused unless its `vpn.import_policy` accepts no address by two of them. One that is stored or in a backup stays as it is, and so stays open until it is given such a policy: to import nothing would cut it off.
Partners that come by one target [were fixed later](partners-on-one-target.md).

**Test.** `tests/controller/shared_service_test.cc`; `TakeNotTheServicesPacketsForEachOtherIfItsPolicySaysWhoseThePrefixIs` in `tests/forwarding/strangers_test.cc`.
