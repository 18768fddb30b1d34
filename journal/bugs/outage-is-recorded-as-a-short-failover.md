# If gate and owner stall and only the owner returns, the outage is recorded as a short failover

Bug PT3. Fixed. Effect: status.

**Found by** an independent test of patching, PT3.

**How it showed.** Both were paused for 6 s, and over 500 packets were lost. `perch incidents` said `is_down 6.0s` meanwhile, and `failed_over 122.9ms` afterwards.

**Cause.** The standby's figure was right: 6.05 s in the simulator. But the leader cut it down to the time since the customer was last served, and the owner that had woken had just reported that it served.
That cut is meant for a customer that is still recovering from an earlier fault, from which the figure then counts. The leader also went by the new gate's word for that, and a gate calls every customer recovering until its owner has answered.
The first guess, that the figure begins when the owner wakes, was wrong.

**Fix.** After a gate's failover, an owner that the leader hears says alone whether the customer is recovering (`controller/site/takeovers.cc`).
The figure of a customer that really is recovering is still cut down. [ZD7](common-stall-leaves-no-incident.md), with no failover, was fixed later.

**Test.** `OnRecord.AStallOfGateAndOwnerIsAnOutageThoughOnlyTheOwnerWakes`, and `tests/interop/test_common_stall_leaves_no_incident.py`.

**Cost.** None known.
