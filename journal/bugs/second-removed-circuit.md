# A circuit that was removed within a second of another had only the rest of that second for its Cease

Bug R25. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** With BIRD, and an owner that stalled for 0.3 s. The router kept the routes.

**Cause.** [R20's fix](removed-circuit-says-nothing.md) had one deadline for all of a customer's removed circuits.

**Fix.** Each has its own.

**Test.** `tests/sim/removed_circuit_test.cc`: `ASecondOneHasItsOwnTime`.

**Cost.** None.
