# Disabled circuits are still probed, and the status calls them faults

Bug DR3. Fixed. Effect: status.

**Found by** an independent review of the design, DR3.

**How it showed.** A disabled circuit got 46 probes in 5 s, and the status had `sessions_down` and `switch_silent`.

**Cause.** The leader reads the stored config where nodes read `config::in_service`.

**Fix.** The leader leaves disabled circuits out of the routers that it has probed, the switches that a gate must reach, and the judgement of lost sessions.

**Test.** `Switches.NoRouterOfADisabledCircuitIsProbed`, and `tests/interop/test_disabled_circuits_at_the_leader.py`.

**Cost.** As for a new circuit, nobody knows before `perch enable` whether the gate reaches its switch.
