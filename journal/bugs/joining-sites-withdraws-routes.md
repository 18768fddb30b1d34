# Joining two sites border to border cuts the VPNs that already span them, until the second site is changed too

Bug BD5. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD5.

**How it showed.** One site was given the other's borders as peers 10 s before the reverse. Their common VPN lost its packets for
that time.

**Cause.** `Border::list_clusters` drops the reflectors' copies of a site's routes as soon as that site is configured, with or
without a session.

**Fix.** A reflector's copy is dropped only once one of the two borders has that far border's table. They tell each other which they have. When such a session is lost, the copy is taken again shortly before the stale routes go.

**Test.** `tests/border/restart_test.cc`: `AReflectorsCopyOfASitesRouteCountsUntilThatSiteHasSentItsOwn`. On real processes, `tests/interop/test_joining_sites_withdraws_routes.py`.

**Cost.** Reflectors are asked for their tables again when a site is joined or lost, at most every 3 s. After a `shutdown` at the other end, routes are missing until that answer.
