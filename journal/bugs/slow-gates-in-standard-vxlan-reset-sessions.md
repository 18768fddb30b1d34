# In standard VXLAN too, slow gates reset sessions, and forward by withdrawn routes

Bug QF4. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** A third of their time lost cost nothing. At 60%, borders closed sessions to sandboxes after 8 s, for 4,060 resets in all. 87 packets then left by a wrong exit of their own VPN, some by a withdrawn route,
one of them 14 s after the gates had their time back. That was one run, in which the lab called the machine too busy.

**Trigger.** `standard-gates-lose-time` slows the processes of all six gates for 10 s, at 500,000 packets a second. Their kernels go on.

**Cause.** Not traced. The withdrawn routes may be [KN11](starved-hosts-forward-by-a-withdrawn-route.md).

**Until it is fixed.** Give I/O nodes cores that no other machine shares.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k standard-gates-lose-time`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores. It excuses a misdelivered packet only if that left by a withdrawn route.
