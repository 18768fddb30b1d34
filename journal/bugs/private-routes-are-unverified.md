# Rejecting `unverified`, as the guide advises, filters every private route of a customer with Internet access

Bug CT12. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT12.

**How it showed.** A policy that rejects `unverified` filtered the private routes of a customer with `internet: default`.

**Cause.** `OriginCheck::validate` says `unverified` of prefixes that it is not meant to validate.

**Fix.** A route that is not validated has no verdict, and no condition on `rpki` rejects it.

**Cost.** Such a route is listed with no verdict. A term that rejects `unverified` no longer rejects the routes of a neighbour whose validation is off.

**Test.** `tests/interop/test_private_routes_are_unverified.py`, and `ThatAreNotValidatedAreNotRejectedAsUnverified` in `tests/sandbox/origin_validation_test.cc`.
