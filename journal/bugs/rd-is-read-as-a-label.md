# A PE that clears the bottom-of-stack bit loses its routes if their RD looks like a label

Bug KN23, ZA1. Limit. Effect: routing.

**Found by** a reading of the project's own records, KN23.

**How it showed.** A route with one label, without that bit, reached the customer's router with the RD `10.0.0.1:5`, and not with `11.0.0.1:5`.

**Cause.** The octets of such a route are also exactly those of a route with two labels, another RD and a shorter prefix. So every reader must get one of the two wrong.
[Perch reads the stack](unusable-vpn-routes.md), which it filters with a reason. The other reading would give customers a prefix that nobody has announced, and only this sender breaks a rule (RFC 8277, 2.2).

**Tried.** Taking a label for a stack's end only if its reserved bits are clear. An independent test of that change, ZA1, sent a stack with one such bit, and the customer's router got `0.0.7.11/32`. It was undone.

**Test.** `tests/bgp/unusable_routes_test.cc`: `CostsOnlyItselfIfItsRdLooksLikeALabel` and `TwoLabelsWithAReservedBit`.

**Cost.** None.

**What to do.** Give such a PE's VPNs an RD of the form `AS:NUMBER`, and look in `perch show routes` for routes that are filtered as stacks.
