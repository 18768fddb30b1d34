# Rejecting `unverified`, as the guide advises, filters every private route of a customer with Internet access

Bug CT12. Open. Effect: routing.

**Found by** an independent test of the circuits, CT12.

**How it showed.** A policy that rejects `unverified` filtered the private routes of a customer with `internet: default`.

**Cause.** `OriginCheck::validate` says `unverified` of prefixes that it is not meant to validate.

**Until it is fixed.** Limit that term to the public prefixes.

**Test.** `tests/interop/test_private_routes_are_unverified.py`. No fix has been tried.
