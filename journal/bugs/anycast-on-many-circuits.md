# The gate's strict uRPF dropped an anycast address beyond its 64th circuit

Bug FW6. Fixed. Effect: routing.

**Found by** an independent test of forwarding, FW6.

**How it showed.** 64 of 70 offices' answers arrived, while `perch trace` said `forwarded`.

**Cause.** A gate keeps 64 next hops for a prefix, and static routes can have more.

**Fix.** A packet that fails uRPF by a full group is left to the sandbox.

**Test.** `GateFilters.LeaveUrpfToTheSandboxIfTheWayBackIsAFullGroup`, and `tests/interop/test_anycast_on_many_circuits.py`.

**Cost.** Those packets share 4,000 punts a second. Toward such a prefix the gate still uses only 64 next hops, so a trace may name another than the packet takes.
