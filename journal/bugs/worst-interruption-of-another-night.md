# A patch's worst interruption lacked the leader's wave, and could be one of an earlier night

Bug TT1, TT2. Fixed. Effect: status.

**Found by** an independent test of [the fix for gates' moves](worst-interruption-lacks-gates-moves.md).

**How it showed.** A wave by rack took the leader and an I/O node, which held frames for 2,372 µs. The report said 735 µs, which was a handover from 2 s before the patch.

**Cause.** Two.

- **TT1.** The pauses were read after the wave, when both the gate and the leader had restarted and forgotten them. Every patch by rack has such a wave.
- **TT2.** A change of a customer's `pause_s` was taken for a handover. But that is the last pause at its present gate, so after a gate's move it is of whenever the customer last left that gate.

**Fix.** The pauses are also read once a wave is drained. A customer's `pause_s` is not read, as the `moved` events have each owner's handover, under a leader of 0.2.1 too.

**Held against a router's record,** with a timed packet each millisecond through a patch of three hosts and three I/O nodes: none of 7,633 was lost, and the latest was 2.7 ms late, where the report said 2.7 ms.
With hosts that were stopped for 35 ms at a time, it said 25.1 ms for a handover that was called off, and data, which waits for no host, was 1.9 ms late at most.
With a new gate that was stopped so, it said 0.9 ms, and packets were up to 80 ms late. A gate that is slow holds no frames, and is not counted.

**Test.** `test_a_pause_is_reported_though_the_leader_forgets_it_in_the_same_wave` and `test_a_pause_that_the_new_gate_remembers_from_an_earlier_night_is_not_reported` in `tests/cli/test_patch_windows.py`.
