# Under the package's systemd unit, a controller was killed as it won an election

Bug U25. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** With every node under the unit's filter of system calls, a new site never had a leader. Each controller
that won an election died of SIGSYS.

**Cause.** Since [K15 and M10](outage-dated-too-late.md), a new leader asks the kernel whether its clock is synchronised. That is
the call `clock_adjtime`, which `@system-service` lacks and `ProtectClock` refuses, even to read.

**Fix.** The unit allows the call and has no `ProtectClock`. To answer with an error would have made every undated outage overdue.

**Test.** `tests/packaging/test_package.py`: `test_the_unit_allows_the_system_calls_that_perchd_takes_from_the_c_library`. It compares names,
and does not see what other libraries or etcd call. No test runs systemd.

**Cost.** Only the empty set of capabilities now keeps a node from setting the clock. A unit that was copied by hand must be copied again.
