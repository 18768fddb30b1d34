# A gate's stall of 0.2 s darkened a circuit that its standby had missed

Bug ZC2. Fixed. Effect: outage.

**Found by** an independent test of the fix of [KN77](stale-standby-resets-bfd.md), ZC2. No release had it.

**How it showed.** For a customer with BFD, the circuit lost 3 s of packets, and with no leader all of them from then on.

**Cause.** That fix cut a stale standby's wait to 150 ms, whatever it had missed. So a false alarm gave it the customer, which only a leader takes back.

**Tried.** On paper: the old gate could go on relaying the circuits that its successor lacks. That takes two gates at once, which the rules of ownership forbid.

**Fix.** Members tell the standby a digest of the config by which a gate admits frames. If its own differs, it waits 1.5 s, unless the gate's port refuses connections.

**Test.** `tests/sim/stale_standby_test.cc`: `StandbyThatLacksACircuit`; `tests/interop/test_short_stall_with_a_stale_standby.py`.

**Cost.** A field each in `Ready` and `StandbyCheck`. This undoes the fix of KN77 for such a standby and a gate that is silent: [all sessions with BFD fall](standby-lacks-a-new-circuit.md), as in 0.2.0.
