# BMP stalls for good on a narrow core, and a dead collector is "in step"

Bug V5. Open.

**How it showed.** On a 1,500-byte underlay the collector got part of a table, and lowering `core.mtu` did not mend it. With the collector
cut off, `perch show bmp` said `in_step` a minute later.

**Cause.** The monitor keeps its connection when the MSS changes, never gives up on one that makes no progress, and ignores unacknowledged
bytes.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_bmp_faults.py`: `test_the_collector_is_fed_over_a_narrow_core_once_the_mtu_is_lowered`,
`test_a_dead_collector_is_not_called_in_step`.

**Until it is fixed.** Set `core.mtu` before `site.bmp`, or remove and add the collector after changing it. Watch the collector itself.
