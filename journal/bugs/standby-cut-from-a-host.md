# A customer whose only possible standby cannot reach one of its hosts stays unprotected

Bug J1. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** `perch-sim 48 --ordeal second_fault`: two I/O nodes were left, one link was cut, and two customers had no standby for good, beside a free host.

**Cause.** The leader would replace such a standby, but never the host.

**Fix.** After 3 s that is a reason to move the owner or the shadow, with the cause `standby`. The customer remembers the hosts that it left for 10 minutes, so it
tries each once. An owner on its `preferred_host` stays, and no move makes the racks worse.

**Test.** `tests/sim/standby_cut_from_a_host_test.cc`: `IsGivenAnotherHost`, `SetsOffNoEndlessMovesIfNoOtherHostIsBetter`.

**Cost.** A copy for each such customer.
