# A multihop router behind a disabled circuit was neither told nor listed

Bug G431. Fixed. Effect: routing.

**Found by** an independent test of features in combination, before any release had it.

**How it showed.** After `perch disable` of the circuit, BIRD kept its session and routes until the hold time, though the history said that a Cease was sent. `show peers` lacked the peer.

**Cause.** The config that removed the peer also removed the static route to it, and the table was configured first. The controller added rows only for neighbours on the circuit's subnets.

**Fix.** While a config is applied, segments to multihop peers take the first hops from before it. That leaves the order of table and speaker as it is. The controller adds a row for each neighbour that the config in service lacks.

**Test.** `tests/interop/test_disabled_circuits.py`.
