# While a tenant was renamed, a service that rejects it took its routes

Bug QI3. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** With 50,000 routes, up to 49,101 reached the service's router. With the tenant's owner cut off, 789 packets for a bank went to it.

**Cause.** The term had the new name at once, and the routes had the old one until they were sent again.

**Fix.** [A tenant keeps its first name](../tenants-first-names.md), in terms as in routes. A merger changes no term.

**Cost.** A merger is refused until each term that covers the one tenant covers the other.

**Test.** `ChangesNothingThatNodesAreSent` and `ThatIsAnothersEscapesNoTermNowOrAfterATrial` in `tests/controller/whole_config_test.cc`.
