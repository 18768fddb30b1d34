# Gates that lose a third of their time at peak reset thousands of sessions

Bug QF3. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** With a third of their time lost for 10 s, two runs lost 10 and 12 million packets, and reset 5,396 and 8,213 sessions. With half, they reset 18,000. That is over 40% of the packets, where the gates' capacity accounts for under a tenth.
187 and 269 packets left by a wrong exit of their own VPN, some by a withdrawn route, and a route took 57 s. 0.2.1 reset 1,284 and 10,308 sessions. The lab called the machine too busy.

**Trigger.** `gates-lose-time` slows all six gates of a full site, which is offered about 2.4 million packets a second in bundles.

**Cause.** Not traced. The first resets come 2 s in, by Perch's own BFD, and hold timers follow. The leader made 82 and 140 moves meanwhile, where 0.2.1 made one. It is probably [FL1](fleet-loses-packets-and-sessions.md) on one machine.

**Until it is fixed.** Give I/O nodes cores that no other machine shares, and keep them under half busy at peak.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'gates-lose-time or site-loses-time'`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores. It excuses a misdelivered packet only if that left by a withdrawn route.
