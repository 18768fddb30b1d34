# A PE that clears the bottom-of-stack bit lost its routes if their RD looked like a label

Bug KN23. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN23.

**How it showed.** A route with one label, without that bit, reached the customer's router with the RD `10.0.0.1:5`, and not with `11.0.0.1:5`.

**Cause.** The RD's first three octets were [read as the end of a stack](bug-unusable-vpn-routes.md), though their three reserved bits were set.

**Fix.** Only a label whose reserved bits are clear counts as a stack's end.

**Test.** `tests/bgp/unusable_routes_test.cc`: `IsUsedThoughItsRdLooksLikeALabel`.

**Cost.** None. With an RD such as `17.0.0.1:5`, whose address begins with a multiple of 16 plus 1, then 0, then at most 2, the octets are exactly those of a sound stack of RFC 3107.
No reader can tell the two apart. That route is still filtered as a stack, since its sender breaks RFC 8277, 2.2 and a stack's does not break RFC 3107.
