# A start in standard VXLAN may never end, as the lab misses a session to a border

Bug QF2. Open. Effect: tests.

**Found by** an independent tester.

**How it shows.** `third-site-standard-start` stuck one or two short of its 24,900 sessions in 3 runs of 6, with "it has no session to border:a". It did in none of four runs of 0.2.1.

**Trigger.** That scenario, with the seeds 748906009 and 17769.

**Cause.** Not traced. In the two runs with logs, the host has both of that customer's sessions to the borders up. The lab knows those only by reading their segments in passing, so the fault may be its own.

**Until it is fixed.** If a start sticks so, look in the host's log for whether the session is up.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k third-site-standard-start`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores.
