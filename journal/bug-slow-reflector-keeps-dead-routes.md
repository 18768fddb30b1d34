# Behind borders, a reflector on a slow link keeps a crashed customer's routes far beyond 120 s

Bug BD6. Open. Effect: routing.

**Found by** an independent test of the borders, BD6.

**How it showed.** A reflector behind 256 kbit/s still had over 100,000 of a dead customer's routes at 121 s.

**Cause.** A border queues a withdrawal for each route, and nothing bounds the time until they are delivered.

**Until it is fixed.** Clear the borders' sessions to a reflector that is so far behind.

**Test.** `tests/interop/test_slow_reflector_keeps_dead_routes.py`. No fix has been tried.
