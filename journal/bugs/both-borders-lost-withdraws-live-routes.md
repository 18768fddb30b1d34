# When both borders of a full site are lost, live routes are withdrawn

Bug QF6. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The backbone got 19,089 withdrawals, and a route's change took 130 s. Nine more sessions were reset some 80 s after the fault, and full tables then lost packets for 40 s. That was one run, in which the lab called the machine too busy.

**Trigger.** `borders-lost` kills both hosts of both borders, with seed 199224579.

**Cause.** Not traced. The hosts took 28 cores throughout, as in [BL1](both-borders-lost-overloads-the-hosts.md), whose run withdrew nothing.

**Until it is fixed.** Keep the four hosts of a pair in different racks.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k borders-lost`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores.
