# A PE that clears the bottom-of-stack bit loses its routes if their RD looks like a label

Bug KN23. Open. Effect: routing.

**Found by** a reading of the project's own records, KN23.

**How it showed.** A route with one label, without that bit, reached the customer's router with the RD `10.0.0.1:5`, and not with `11.0.0.1:5`.

**Cause.** The encoding is ambiguous, and [the reading as a stack wins](bug-unusable-vpn-routes.md).

**Until it is fixed.** Give such a PE's VPNs an RD of the form `AS:NUMBER`, and look in `perch show routes` for routes that are filtered as stacks.

**Test.** `tests/bgp/unusable_routes_test.cc`: `IsUsedThoughItsRdLooksLikeALabel`. No fix has been tried.
