# The last release's `perch status` exits 0 while an upgraded site has lost all its hosts and I/O nodes

Bug ZD2. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD2.

**How it showed.** It printed `unknown` and exited 0, and a fleet's verdict ignored that site.

**Cause.** The [fix of GT9](served-customer-is-called-down.md) added a verdict, and programs that look for `down` took it for a good one.

**Fix.** The API's verdict is `down` whenever a customer is not known to be served. `customers.unknown` counts those out of sight, from which `perch` and the page tell people `unknown`. A customer whose gate or owner no node hears has the state `down`, in the metrics too.

**Test.** `LeaderThatHearsNoNode.*`, `tests/cli/test_status_out_of_sight.py` and `tests/interop/test_old_cli_exits_0_for_a_dead_site.py`.

**Cost.** A program that reads only the verdict takes a partition from the controllers for an outage.
