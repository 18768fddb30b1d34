# A sandbox that has never heard a PE of another site does not find out that it is dead

Bug T11. Open.

**How it showed.** By reasoning, and in virtual time. A sandbox starts from config, or first gets a route of another, in the 110 s for which
the reflectors keep that one's routes after its loss. For it [K10](bug-dual-homed-prefix-blackholed.md) and
[T1](bug-last-reflector.md) are as they were. So they are for PEs beyond the 2,048 with the lowest addresses.

**Cause.** A dead sandbox and a living router that ignores probes look the same, and a route does not say which sent it.

**Tried.** Within a site it is fixed: an address in `sandbox_addresses` is a sandbox, which is taken for silent if some other PE answers.
To take every PE that does not answer for silent would put a Perch backup before any other make of primary. Sandboxes could
mark their routes with a community, which changes every route that they send; that was not built.

**Test.** Expected to fail: `tests/sandbox/pe_watch_test.cc`: `PeProbes.FindAPeThatWasDeadBeforeTheFirst`.

**Until it is fixed.** Fence lost nodes promptly, or use the power-status hook, so that a replacement starts.
