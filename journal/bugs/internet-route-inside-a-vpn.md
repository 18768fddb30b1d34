# An upstream's more specific route drew packets out of a customer's VPN

Bug G461. Fixed. Effect: isolation.

**Found by** a review, and confirmed with BIRD.

**How it showed.** A customer with `internet: full` had 25.0.0.0/8 in its VPN. An upstream announced 25.1.0.0/16, and the customer's router was sent that route. Packets for the customer's own offices
then left for the Internet, or were dropped as `not_public`. 10.1.0.0/16 did the same.

**Cause.** The VPN's routes and the Internet's share one table. The VPN's won only for an equal prefix.

| option | |
| --- | --- |
| Filter private addresses and the customer's `public_prefixes`, as RFC 7454 advises | It needs no state, but misses another office's public prefixes, and public space that is used in private. |
| Look in the VPN's table first, and then in the Internet's | Two lookups for every packet, in the sandbox, the gate and the kernel. And the customer's routers would still be sent the route. |
| **Filter a route while one of the VPN covers it** | Chosen. Forwarding is unchanged, and `perch show routes` gives the reason. |

**Fix.** A route from the Internet is filtered while a route of the customer or its VPN covers it. A default route does not count, so routes to private addresses are always filtered.
When a VPN route comes or goes, only the prefixes inside it are walked (`src/routing/vpn_space.h`).

**Test.** `tests/border/internet_test.cc`: `AVpnsAggregateBeatsMoreSpecificRoutesWhicheverComesFirst`, `ARouteToPrivateAddressesDoesNotBeatEvenTheVpnsDefault`.
`tests/interop/test_internet_access.py`: `test_a_pe_behind_a_reflector_feeds_the_internet_as_a_vpn_but_gets_no_route_into_a_customers`.

**Cost.** One more walk down the trie for each route from the Internet, and nothing for other routes. A customer that announces an aggregate to Perch does not reach, through Perch,
a part of it that somebody announces elsewhere.
