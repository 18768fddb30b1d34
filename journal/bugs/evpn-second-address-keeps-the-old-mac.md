# Behind EVPN, a replaced router's second address can keep the old MAC

Bug G606. Fixed. Effect: routing.

**Found by** CI, in `test_the_leaf_s_own_routes_are_heeded`. With ten copies on four cores, that test failed 69 times in about 80.

**How it showed.** A leaf announced a new MAC for a router's IPv4 address, and a moment later for its IPv6 address. The second stayed `silent` at the old MAC.

**Cause.** The first route makes the sandbox ask by broadcast for the old MAC's other addresses. [The fix for PB4](evpn-route-revives-a-dead-next-hop.md) ignored a route for any neighbour with such a request outstanding.

**Fix.** A winning route always says where a resolved neighbour is. That it revives no dead one now follows from [the rule for all announcements](deaf-next-hop-stays-alive.md).

**Test.** `tests/node/evpn_test.cc`: `PacketsFollowTheRouteOfARouterThatIsBeingAskedFor`.

**Cost.** None.
