# A gateway that lacks one family's default route goes on getting the traffic of a customer with a default route of its own

Bug G602. Fixed. Effect: routing.

**Found by** reading the fix of [BD17](drained-gateway-keeps-its-specifics.md).

**How it showed.** In virtual time, a gateway that had withdrawn only 0.0.0.0/0 still got all of that customer's flows to its longer matches.

**Cause.** `ImportRules::preferred_gateways` is one list for both families.

**Fix.** The import asks which of them serve the route's family.

**Cost.** None.

**Test.** `NorDoesItLeaveThatToAGatewayWhichIsDrainedInOneFamily` in `tests/border/internet_test.cc`.
