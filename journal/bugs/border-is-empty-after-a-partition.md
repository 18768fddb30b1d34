# As a partition of 30 s heals, the other site withdraws tens of thousands of live routes that it had kept throughout

Bug RV3. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV3.

**How it showed.** Just after a cut of 30 s had healed, a router in the other site lacked 33,000 of 50,000 routes for up to 0.7 s.

**Cause.** By reading: border B drops its clients' routes as it wakes, begins no restart, and so sends End-of-RIB for an empty
table.

**Fix.** A border that resumes after a silence of over 15 s, which has ended every session, restarts as from an old copy. So its End-of-RIB waits for its clients.

**Test.** `tests/border/second_losses_test.cc`: `BordersThatResumeAfterALongSilenceWaitForTheirClients`. On real processes, `tests/interop/test_border_is_empty_after_a_partition.py`.

**Cost.** Such a border is `recovering` for a while, and B then renews its offer by one more graceful reset.
