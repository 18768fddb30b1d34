# A family whose only address on the circuit was link-local was silently left out of the session

Bug R21. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** An IPv6 session with `families: [ipv4, ipv6]` carried no IPv4 route, as the circuit's IPv4 address was in 169.254/16. The status was healthy.

**Cause.** The search for a next hop of the other family passed over link-local addresses, which the check of the config accepts.

**Fix.** One is taken if the family has no other.

**Test.** `tests/bgp/routes_test.cc`: `Families.OneWhoseOnlyAddressIsLinkLocalIsOffered`.

**Cost.** Such a session is reset once, when its sandbox next takes a change, to offer the family.
