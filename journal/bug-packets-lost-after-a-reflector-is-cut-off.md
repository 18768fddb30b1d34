# Packets are still lost 10 s after one reflector is cut off

Bug KN119b. Open. Effect: routing.

**Found by** a run of `reflector-reboot` with borders, seed 53910, with adb467ed, on 32 cores that ran nothing else.

**How it showed.** The reflector is cut off from 8 to 23 s. The lab reported 20 violations of `partitions`, and lists no more than that of a kind.
In the first, a customer lost 139 packets over 2.0 s, from 18.01 s on, that no fault or move accounts for. The others' evidence was not kept.

**Cause.** Not traced, and it may be a regression. 0.2.1 had no such violation with that seed, but was judged by its own lab, which excused all loss during that partition.
The lab [now excuses](bug-lab-excuses-too-much.md) packets toward the backbone only until the reflector's sessions should have timed out.
Both runs lost about as many packets in all: 14.35 million with 0.2.1, and 14.25 million with adb467ed. To play 0.2.1 under the present lab would tell.

**Until it is fixed.** No remedy is known. In that run nothing was lost from 2 s after the partition's end.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k reflector-reboot`. It needs the whole machine. Its symptom is from that run.
