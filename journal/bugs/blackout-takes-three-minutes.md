# After a blackout a full site takes three minutes to recover

Bug QF7. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** Most packets flowed 16 s after the fault, and nothing was withdrawn. But the recovery took 181 s, where a cold start takes 59. 19 sessions were reset a second time at about 80 s, and a route took 85 s. That was one run, in which the lab called the machine too busy.

**Trigger.** `full-site-blackout` kills every node for 10 s.

**Cause.** Not traced. The hosts took 24 of the machine's 32 cores.

**Until it is fixed.** Feed the racks from separate supplies, so that they do not all fail at once. The site does recover by itself.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k full-site-blackout`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores.
