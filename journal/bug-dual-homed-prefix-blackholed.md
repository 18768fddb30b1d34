# A dual-homed prefix is blackholed for 109 s beside a live backup

Bug K10. Open.

**How it showed.** The primary sandbox was lost and not replaced. Its stale route stayed best until the reflector's timers ran out.

**Cause.** Nothing lowers a stale route's preference, and the choice of best path never asks whether a next hop lives.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_dead_next_hop.py`: `test_a_dual_homed_prefix_leaves_a_sandbox_that_is_down`.

**Until it is fixed.** Fence lost nodes promptly, or use the power-status hook, so that a replacement starts.
