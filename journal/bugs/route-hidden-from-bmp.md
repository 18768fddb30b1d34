# A router could hide any route from BMP

Bug V4. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** A route padded with 4,030 bytes of attributes reached the reflector, while the collector was sent a
withdrawal.

**Cause.** The monitor withdrew whatever exceeded the size that leaves room for VPN headers.

**Fix.** Every route is announced. One that does not fit 4,096 bytes gets a longer UPDATE to itself.

**Test.** `tests/interop/test_bmp_faults.py`: `test_a_router_cannot_hide_a_route_from_the_collector`.
`tests/bgp/monitor_test.cc`: `Monitor.ARouteThatOutgrowsAnUpdateIsReportedAllTheSame`.

**Cost.** A collector must take an UPDATE of over 4,096 bytes to see such a route.
