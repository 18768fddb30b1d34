# VPN routes that Perch could not use reset sessions, invented prefixes and beat usable ones

Bug F23. Fixed. Effect: routing.

**Found by** a review, with BIRD and GoBGP as reflectors.

**How it showed.** An IPv4 /24 with two labels reset the reflector's session again and again. An IPv6 /48 with two reached customers as a prefix that nobody had announced. Routes with label 3, or for GRE
or VXLAN, became best, and their packets were lost. Perch's own routes named no tunnel.

Relatives: an IPv4 route with an IPv6 next hop reset the session too. A next hop in 127/8, a link-local one, the broadcast address, or one outside the core subnet of a site with no gateway, could win.

**Cause.** The decoder took one label and read the next as part of the RD. Nothing asked whether a packet could be sent by a route.

**Fix.** Such a route is kept as filtered, with its reason. To treat it as withdrawn was less code, but would have left the operator only a counter. The verdict on gateways is part of the import rules, so it
follows the config. Routes that name no tunnel are used, as most PEs name none. Our routes carry the community for MPLS in UDP, and any other from a router or a policy is removed.

The number of labels is ambiguous. RFC 3107 ends a stack by the bottom-of-stack bit. RFC 8277 says that there is one label, and that the bit must be ignored. Withdrawals have a filler, or the whole stack.

| rule | |
| --- | --- |
| always one label | the bug |
| read up to the bit | Not built. It misreads one label without the bit, which works today. |
| filter stacks at the reflector | Not built. It protects only those who run the printed config. |
| **rank the readings** | Chosen. Of those that leave a valid prefix length: an RD of type 0 to 2 first, then an end at the bit or a filler, then the fewest labels. |

Both readings have a known RD only if a second label is below 48, and so looks like the start of an RD. The stack then wins, which is filtered, so no invented prefix is passed on.

**Test.** `tests/bgp/unusable_routes_test.cc`, and `test_a_route_that_cannot_be_used_harms_no_other` in `tests/interop/test_other_pes.py`.

**Cost.** Eight bytes in each UPDATE to a reflector. Unusable routes count toward `limits.routes`. A sender that clears the bit of its one label, against RFC 8277, loses routes whose RD looks like a label
and an RD, such as `11.0.0.1:5`. Its withdrawals of those are misread too, unless they have the bit or a usual filler. An egress endpoint other than the next hop is refused, not followed.
