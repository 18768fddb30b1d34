# A rack's loss at peak stops some customers for 4.4 s

Bug QF5. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** No session was reset, but 1.8 million packets were lost, most of them seconds after the failover and many around further moves. A route took 10 s. That was one run, in which the lab called the machine too busy.
In `full-site-night`, one gate's crash left a gap of 187 ms, against the promised 77. Its customers came back one after another.

**Trigger.** `rack-lost-at-peak` kills a quarter of a full site's machines, at 2 million packets a second.

**Cause.** Not traced. Six gates remain, and six carry that load in `full-site`. [KN124](patch-overloads-the-other-gates.md) has a like loss.

**Until it is fixed.** Have enough I/O nodes that they are half busy with a rack down.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k rack-lost-at-peak`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores.
