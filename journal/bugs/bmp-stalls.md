# BMP stalled for good on a narrow core, and a dead collector was "in step"

Bug V5. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** On a 1,500-byte underlay the collector got part of a table, and lowering `core.mtu` did not mend it.
With the collector cut off, `perch show bmp` said `in_step` a minute later.

**Cause.** The monitor kept its connection when the MSS changed, never gave up on one that made no progress, and ignored
unacknowledged bytes.

**Fix.** It connects again when the MSS falls, or when the collector has answered nothing for 30 s. With bytes
unacknowledged it is `catching_up`.

**Test.** `tests/interop/test_bmp_faults.py`: `test_the_collector_is_fed_over_a_narrow_core_once_the_mtu_is_lowered`,
`test_a_dead_collector_is_not_called_in_step`. `tests/bgp/monitor_test.cc`:
`Monitor.GivesUpACollectorThatIsSilentButNotOneThatIsSlow`.

**Cost.** To lower `core.mtu` makes every sandbox send the collector its table again. The layout of a copy changed.
