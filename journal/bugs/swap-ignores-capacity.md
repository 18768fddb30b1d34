# A host's drain fills a shadow's host beyond its `capacity_pps`

Bug ZE2. Fixed. Effect: overload.

**Found by** an independent test of [KN61's fix](planned-move-overloads-its-target.md).

**How it showed.** Under `forwarding: host`, a drain gave a host of 40,000 packets a second 60,000, though `perch move` refused the same.

**Cause.** An owner with nowhere else to go swaps with its shadow, and that way had no check.

**Fix.** It has the same one.

**Test.** `tests/controller/capacity_test.cc`: `BusyHosts.AnOwnerDoesNotSwapWithAShadowWhoseHostCannotCarryIt`.

**Cost.** None.
