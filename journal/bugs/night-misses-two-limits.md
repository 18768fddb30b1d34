# A full site starts in 67 s, and a rack's drain at peak stalls packets for 85 ms

Bug LX3, QF8. Open. Effect: overload.

**Found by** a review from outside, which wrote `full-site-night`. [The runs](../nights-on-32-cores.md) are listed elsewhere. An independent tester found the stall again, as QF8.

**How it shows.** Since [NT3](freeing-tables-overloads-a-gate.md) and [NT4](standbys-tables-hold-up-a-border.md) it was played with seed 70116 and 4.6% of the time stolen. It reset nothing and lost nothing in the patch, and missed two limits:
`converge_s` was 67, against 60, and `steps.0.excess_stall_ms` 85, against 20.

With seed 430813405, at 2e35e728 on a quiet machine, the patch again lost and reset nothing. It stalled a customer for 71 ms, reordered 274 packets and delayed a route for 3.4 s, and gates logged `overloaded` 14 times. That was not traced.
In workloads that were not kept, a patch of all roles side by side lost 98,000 packets of four customers around moves, and planned work in a storm of routes reordered 49,000.

**Cause.** The start is bound by [the borders' threads](../where-the-time-goes.md). The stall came 2 s into the first wave, when six gates that are 70% busy start 500 terms a second. The leader slows those only once packets wait 20 ms, which is the limit itself.
On that machine stalls of 20 to 70 ms also came with no step under way. With a sixth to two fifths of the time stolen, the gates are overloaded and lose packets, as in [KN121](full-site-fails-a-drain.md).

**Until it is fixed.** Have enough I/O nodes that they are half busy with a rack down.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k full-site-night`. It needs the whole machine. The case with the second seed has not been played: its symptom is from the tester's report.
