# Disabled circuits are still probed, and the status calls them faults

Bug DR3. Open. Effect: status.

**Found by** an independent review of the design, DR3.

**How it showed.** A disabled circuit got 46 probes in 5 s, and the status had `sessions_down` and `switch_silent`.

**Cause.** The leader reads the stored config where nodes read `config::in_service`.

**Until it is fixed.** Ignore those problems for circuits that you have disabled.

**Test.** `tests/interop/test_disabled_circuits_at_the_leader.py`. No fix has been tried.
