# `preferred_host` keeps a customer on a full host, or retries for ever

Bug N14. Open.

**How it showed.** A customer whose preferred host had lost power stayed on a full host with its sessions down. One that preferred an I/O
node had its owner sent there without end.

**Cause.** That reason hides every weaker one even when it cannot be met, and the named node is checked as a gate.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/controller/stuck_planning_test.cc`: `StuckPlanning.AnOwnerIsNotSentToAnIoNodeThatTheConfigPrefers`;
`tests/sim/full_host_test.cc`: `FullHost.IsLeftByOneWhosePreferredHostHasLostPower`.

**Until it is fixed.** Remove `preferred_host` when that host is down, and name only hosts.
