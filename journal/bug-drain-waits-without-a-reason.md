# A drain whose only target reports light loss stands still for 15 s with no reason

Bug ZA4. Open. Effect: drain.

**Found by** an independent test of [the fix for LK6](bug-drain-onto-a-path-known-as-lossy.md), ZA4.

**How it showed.** The other I/O node lost 5% toward a switch. `perch drain` was `blocked` only after 15 s, and then named no path.

**Cause.** The move waits for the leader's verdict on that path, and a drain names only what blocks it.

**Until it is fixed.** Look for `path_lossy` in the other I/O nodes' logs.

**Test.** `tests/interop/test_drain_waits_without_a_reason.py`. No fix has been tried.
