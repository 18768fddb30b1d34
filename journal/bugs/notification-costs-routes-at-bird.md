# After a one-way partition from a BIRD reflector, or a pause of it, live routes were withdrawn for a second

Bug R32. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** The only reflector's BGP packets were lost for 20 s, or it was stopped for as long. When that ended, the routers of 20 customers in one VPN had as few as 281 of their 380 routes for about a second.

**Cause.** Our hold timer ended each session with a NOTIFICATION. In these faults it reaches BIRD, which has no N bit, and so dropped that sandbox's routes. The first sandboxes to return were sent End-of-RIB without the routes of the others.
R28's fix made us keep BIRD's routes, but not BIRD ours.

**Fix.** When our hold timer ends a session with a reflector that offered long-lived restart and no N bit, we close the connection and send no NOTIFICATION. It then keeps our routes, as it does when its own timer fires.

**Test.** `tests/bgp/dead_reflector_test.cc`: `IsSentNoNotificationAtWhichItWouldDropOurRoutes`.

**Cost.** This departs from RFC 4271, 6.5, toward such reflectors only. The session's last error reads `connection timed out`. An earlier build that replays such an expiry diverges, and copies afresh.
