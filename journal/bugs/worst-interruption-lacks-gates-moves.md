# A patch's worst interruption lacked the moves of gates, and handovers that were called off

Bug OW1. Fixed. Effect: status.

**Found by** an independent test of [a night alone](../a-night-alone.md), OW1.

**How it showed.** `perch patch --only io` reported no interruption, though each old gate held frames, for about a millisecond in a small site.
Nor was a handover counted that was called off, and that can hold frames for 400 ms.

**Cause.** A gate reported only the pause of its last handover that finished, and the leader read that of the present gate.

**Fix.** An I/O node keeps each hold that no later one has exceeded, which answers "the longest since" for any moment, with no window to choose. It reports those, and all again to a new leader.
The leader keeps the site's in the same way, so they outlast the node's restart, and shows them in `GET /v1/incidents`. A patch reads that [before and after each restart](worst-interruption-of-another-night.md).

**Not counted.** A node that has left holds stray frames while its successor is down. That is in `handover_pause_seconds`, but is a fault's outage and no handover's.

**Cost.** The leader does not store them. If it changes after a gate has crashed, that gate's latest moves can be missed. I/O nodes of 0.2.1 report none.

**Test.** `test_the_moves_of_gates_count_as_interruptions` in `tests/interop/test_two_nights.py`, `LongHandover.IsAmongTheLongestPausesThoughItIsCalledOff` and `tests/node/longest_pauses_test.cc`.
