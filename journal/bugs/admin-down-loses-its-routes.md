# A router that says AdminDown loses its static routes, unless this sandbox has seen the session up

Bug CT9. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT9.

**How it showed.** A router that forwarded and said AdminDown lost its static route.

**Cause.** AdminDown changes nothing in a session that has not been up, which is then judged down after 5 s.

**Fix.** AdminDown settles the routes' verdict as up, whatever it was.

**Test.** `BfdUsers.AdminDownKeepsARouteWhoseSessionWasNeverUp`, and `tests/interop/test_admin_down_loses_its_routes.py`.

**Cost.** None.
