# As a partition of 30 s heals, the other site withdraws tens of thousands of live routes that it had kept throughout

Bug RV3. Open. Effect: routing.

**Found by** an independent test of recoveries, RV3.

**How it showed.** Just after a cut of 30 s had healed, a router in the other site lacked 33,000 of 50,000 routes for up to 0.7 s.

**Cause.** By reading: border B drops its clients' routes as it wakes, begins no restart, and so sends End-of-RIB for an empty
table.

**Until it is fixed.** Nothing need be done. The routes are back within seconds.

**Test.** `tests/interop/test_border_is_empty_after_a_partition.py`. No fix has been tried.
