# On 32 cores, a full site loses half of its 2 million packets a second in standard VXLAN

Bug KN129. Open. Effect: overload.

**Found by** a reading of the project's own records, KN129.

**How it showed.** `full-site-plain` lost [43 to 61%](bug-data-starves-a-gates-bgp.md), and `ten-million` [an eighth](ten-million.md).

**Cause.** The I/O nodes' cores are full. `full-site-plain` needs about 1.4 for each, and gives it one.

**Until it is fixed.** Give each I/O node a core for its thread, and one more for each 300,000 packets a second.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'full-site-plain or ten-million'`. It needs the whole machine, and has not been played: its symptom is from the earlier run, which later fixes may have changed.
