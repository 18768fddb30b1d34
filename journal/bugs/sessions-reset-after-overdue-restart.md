# After a resumption and then an overdue restart, every new session was reset at once

Bug T2. Fixed. Effect: routing.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In the simulator's seed 721332, a sandbox had no session for over 70 s.

**Cause.** The recent date of the resumption made it set the F bits, while the older date of the restart said that
End-of-RIB was long overdue. So each session was reset as it came up.

**Fix.** While a peer has not been told of a restart, the date of that restart alone decides the F bits.

**Test.** `tests/bgp/restart_test.cc`: `Resume.BeforeARestartThatIsOverdueDoesNotKeepTheSessionsFromComingUp`.

**Cost.** None known.
