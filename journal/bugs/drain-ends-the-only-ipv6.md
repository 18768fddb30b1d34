# A drain of the only gateway with IPv6 ended IPv6 for a customer with a default route of its own

Bug YC1. Fixed. Effect: routing.

**Found by** an independent test of the fixes to Internet access, YC1.

**How it showed.** The gateway's IPv6 routes were filtered, though no other had any. No release had this.

**Cause.** The fix of BD17 filtered by one list of gateways for both families.

**Fix.** A gateway counts as drained in a family only while another serves that family.

**Cost.** None.

**Test.** `tests/interop/test_drain_ends_the_only_ipv6.py`, and `ADrainedGatewayKeepsAFamilyThatNoOtherServes` in `tests/border/internet_test.cc`.
