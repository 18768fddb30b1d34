# A patch's worst interruption lacks the moves of gates, and handovers that were called off

Bug OW1. Open. Effect: status.

**Found by** an independent test of [a night alone](a-night-alone.md), OW1.

**How it shows.** `perch patch --only io` reports no interruption, though each old gate held frames, for about a millisecond in a small site.
By the code, a handover that is called off is not counted either, and it can hold frames for 400 ms.

**Cause.** A gate reports only the pause of its last handover that finished, and the leader reads that of the present gate.

**What would fix it.** Each I/O node already times every hold, for `handover_pause_seconds`. It should report its longest lately, with the customer's name, which takes a new field.

**Until it is fixed.** Read `handover_pause_seconds` of the I/O nodes. Scrape it before a node restarts.

**Test.** Expected to fail: `test_the_moves_of_gates_count_as_interruptions` in `tests/interop/test_two_nights.py`.
