# Hosts kept their default router on a disabled circuit

Bug G432. Fixed. Effect: routing.

**Found by** an independent test of features in combination, before any release had it.

**How it showed.** After `perch disable` of a circuit with `router_advertisements`, Linux kept the default route, whose lifetime is 1,800 s.

**Cause.** The advertiser told hosts of changes only on circuits that the new config still had.

**Fix.** The input that removes or disables a circuit sends one advertisement with a lifetime of zero on it, which the gate lets out as it does a Cease. Repeating it would need state for a circuit that is gone, so a host that misses it is left to its own unreachability detection.

**Test.** `tests/interop/test_disabled_circuits.py`.
