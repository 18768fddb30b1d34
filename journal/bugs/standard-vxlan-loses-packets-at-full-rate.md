# On 32 cores, a full site loses a third of its 2 million packets a second in standard VXLAN

Bug KN129. Open. Effect: overload.

**Found by** a reading of the project's own records, KN129.

**How it showed.** `full-site-plain` lost [43 to 61%](data-starves-a-gates-bgp.md), and `ten-million` [an eighth](../ten-million.md). Later, with 7 to 8% of the CPU time stolen, [they lost 30% and 29%](../a-cheaper-gate.md#standard-vxlan).

**Cause.** The I/O nodes' cores are full. `full-site-plain` needs about 1.1 for each, and gives it one.

**Until it is fixed.** Give each I/O node a core for its thread, and one more for each 300,000 packets a second.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'full-site-plain or ten-million'`. It needs the whole machine.
