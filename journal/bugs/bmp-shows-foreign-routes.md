# BMP showed routes of another VPN under a customer's name

Bug V21. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** A reflector sent routes with none of the customer's import targets. The sandbox discarded them, and the collector held them.

**Cause.** The live feed reported what was read, not what was kept.

**Fix.** They are reported as withdrawn, as the table takes them.

**Test.** `tests/bgp/monitor_test.cc`: `IsNotToldOfAnotherVpnsRoutes`.

**Cost.** The collector still sees their prefixes, in withdrawals.
