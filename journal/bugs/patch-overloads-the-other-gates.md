# A patch overloads the gates that remain, and light customers lose packets too

Bug KN124. Open. Effect: overload.

**Found by** a reading of the project's own records, KN124.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) reset no session, and lost 13% of its packets: 5.6% of the light customers'.

**Cause.** Four gates cannot carry the load of six. A drain [now waits for capacity](planned-move-overloads-its-target.md), but the file also kills a rack, and a failover cannot wait.
Ten cores cannot judge it: the lab and 19 nodes shared them, a node waited for a core for two thirds of the time, and 14 and 16% were lost in two runs. No session was reset.

**Played again** on 32 cores that ran nothing else, with the same seed, once, with adb467ed. It failed: 2.3% of the packets were lost, and 0.38% of the light customers'. No session was reset.
`worst_loss_window_ms` was 1,793, against 50, and `excess_stall_ms` was 5,841, against 500. `steps.1.packets_lost` was 1.8 million, against none. 0.2.1 was not played, for lack of time.

With [paced terms](drain-of-a-gate-overloads-the-others.md) and cheaper packets it passed, in one run with seed 91003 and 3% of the time stolen. It lost 70,163 packets, all after the rack was killed, and reordered 206.
It stays open until more seeds have passed.

Seed 70109 failed in [a later run](../nights-on-32-cores.md), and lost 1.3 million packets from 8 s after the rack was killed. Two heavy customers had failed over to one gate, and the leader moved a third there for the sake of racks. None was taken off until the rack was back.

An overloaded gate [now loses only its excess](../dropping-as-it-is-read.md). The scenario has not been played since, and a move for the sake of racks can still overload its target.

**Until it is fixed.** Have enough I/O nodes for the peak with a rack down. Set `capacity_pps`, and heed what `perch drain --dry-run` says is short.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k busy-gates-patched`. It needs the whole machine.
