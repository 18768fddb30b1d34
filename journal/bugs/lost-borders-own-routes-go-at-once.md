# Routes that only one border had go at once when it restarts

Bug KN13. Fixed. Effect: routing.

**Found by** [the audit](../audit-of-the-second-release.md)'s tour `borders`, KN13.

**How it showed.** Only A had a far PE's routes. Each time that A restarted, they were withdrawn from the customers' routers.

**Cause.** A sandbox took the two borders to carry the same routes, and flushed all stale ones of either while the other was in step.

**Fix.** It spares the RDs that the other border lacks altogether, unless the lost one was behind in them. A stale copy still goes as soon as the other border speaks of that route.
To spare each route that the other lacks would keep one that had come and gone before the other passed it on.

**Test.** `tests/border/second_losses_test.cc`: `ALostBordersRoutesStayIfTheOtherLacksTheirPeerAndOutvoteNothing`. On real processes, `tests/interop/test_restarted_borders_routes_go_at_once.py`.

**Cost.** One more walk of each table when a border is lost, and three where some RD may be spared.
