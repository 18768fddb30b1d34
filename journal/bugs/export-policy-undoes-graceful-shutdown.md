# An export policy undid graceful shutdown, and a floating route's low preference

Bug PX3. Fixed. Effect: routing.

**Found by** a test of the faults that other routers have had, PX3.

**How it showed.** With `local_pref: 200` in `vpn.export_policy`, another vendor's PE heard 200 for a line that was being drained, and left the traffic there.

**Cause.** The policy's edit came last. Only a silent router's routes were spared, by a special case in the table.

**Fix.** The renderer takes the preference of a route with GRACEFUL_SHUTDOWN, or of a floating static one, for a ceiling. A silent router's route has that community, so its special case is gone.
An Internet gateway is drained by withdrawing its default route, or by the same community, and has no preference of its own.

**Test.** `tests/bgp/low_preferences_test.cc`, and `tests/interop/test_graceful_shutdown_and_export_policy.py`.
