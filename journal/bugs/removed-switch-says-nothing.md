# A router that was removed together with its switch was not told

Bug Z37. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A reflector and its core switch were removed in one change. It got no Cease, and was left to its timers.

**Cause.** The gate sent the Cease to the switches that were left. It kept [a removed circuit](removed-circuit-says-nothing.md) for the Cease, but not a removed switch.

**Fix.** For the same second, and with the same limits, segments that name a removed switch go there too.

**Test.** `tests/sim/removed_circuit_test.cc`: `TheReflectorBehindItIsSentACease`.

**Cost.** A switch that is removed can get BGP for one more second, and a capture shows those segments twice.
