# The router on a circuit that was removed was not told, and kept the routes for 105 s

Bug R20. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** With BIRD. A circuit and its neighbour were removed in one change, or the circuit got another subnet. `--wait` said "in effect", and the router went on sending into the circuit for 87 to 105 s.

**Cause.** The sandbox dropped the circuit before it wrote the Cease. The gate, which mostly has a change first, would have refused it too.

**Fix.** The Cease is written first. The gate lets BGP, and nothing else, out by a removed circuit for one more second, and until then the VNI is given to nobody else. The Cease is sent once: if it is lost, queues behind a full window, or the owner has the change over a second after the gate, the router is left to its timers.

**Test.** `tests/sim/removed_circuit_test.cc`.

**Cost.** A VNI passes to another customer a second later. A gate's report has one more field.
