# Behind borders, a reflector on a slow link keeps a crashed customer's routes far beyond 120 s

Bug BD6. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD6.

**How it showed.** A reflector behind 256 kbit/s still had over 100,000 of a dead customer's routes at 121 s.

**Cause.** A border queues a withdrawal for each route, and nothing bounds the time until they are delivered.

**Fix.** A peer outside must have acknowledged the withdrawals of stale routes 110 s after their sender was last heard. Otherwise it is reset, and its next session has the F bits clear and begins with End-of-RIB.

**Test.** `tests/border/restart_test.cc`: `AReflectorThatDoesNotReadTheWithdrawalsOfDeadRoutesIsReset`. On real processes, `tests/interop/test_slow_reflector_keeps_dead_routes.py`.

**Cost.** Such a peer lacks that border's live routes too, until they are sent again.
