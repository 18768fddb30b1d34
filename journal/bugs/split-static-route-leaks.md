# Splitting a static route sent packets by the default route for a moment

Bug FW5. Fixed. Effect: routing.

**Found by** an independent test of forwarding, FW5.

**How it showed.** Among 5,000 static routes, ten splits of a /8 sent about 25 packets out of the wrong circuit.

**Cause.** Static routes are written in slices, in the order of prefixes, so the /8 went before its second half came.

**Fix.** Routes are written first, each before those that cover it. Removals follow.

**Test.** `StaticRoutes.KeepAPacketsWayBetweenTheSlicesOfAChange`, and `tests/interop/test_split_static_route_leaks.py`.

**Cost.** For a moment the table holds the old and the new routes.
