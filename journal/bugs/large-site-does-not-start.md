# A site of 40,000 sessions with BFD has not been patched whole on 32 cores

Bug KN128. Open. Effect: overload.

**Found by** a reading of the project's own records, KN128.

**How it showed.** [Its runs](../large-site.md) never reached time 0, and 39,608 sessions had ended after a minute. A quarter of it lost 7,162 packets in a patch.

**Cause.** The gates' threads fell behind, which is [G503](gate-too-slow-for-bgp.md), and the machine has too few cores for the scenario.

**Tried.** With [BFD at the gate](../bfd-at-the-gate.md#a-large-site) it settles in 56 s. At a tenth of its packets, two racks were patched with no reset or loss, and it collapsed when a rack was then killed in mid-patch.

**Until it is fixed.** Keep to the sizes that [have been measured](../../docs/scale.md).

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k large-site`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
