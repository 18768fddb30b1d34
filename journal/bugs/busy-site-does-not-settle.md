# A site that is short of CPU may keep moving customers

Bug L8. Open. Effect: overload.

**Found by** a review from outside, at d166386.

**How it showed.** `scenarios/fleet-on-one-machine.yaml` never settled: 171,817 failovers and 46,253 repairs with no fault. After a first fix it made 34,837 failovers, and its leaders changed 95 times.

**Cause.** A gate has the most to do, so it waits longest for its share of a busy core. Its heartbeats waited with it, and several loops followed.

1. Its hosts turned to the standby, which then was the busier one. Sandboxes sent again what the gate had yet to read, and the leader replaced terms that it had yet to start.
2. The lab's switches starve too. A gate gave up a path whose trouble its standby had not yet seen, had been too late to see, or had excused as its own. The leader moved gates on the same grounds.
3. Each flicker of a path made the gate attend to all its customers, and complain for each of them every 50 ms. That was most of its work.
4. Many of the "silent" gates were handovers for a late switch, which the leader names by what it has heard since. For the rest, the thread that says that a node is busy itself waited for a core, or had never been started ([Z1](starved-gate-meets-its-hosts.md)).
5. A leader's thread that waited a second for a core lost the lead.

**Tried.** All five are mended ([docs/overload.md](../../docs/overload.md), [docs/paths.md](../../src/io/README.md#whose-fault-it-is)).

- A deputy thread says that the node is busy, at real-time priority where it may. An I/O node asks for a larger share of its core.
- A gate asks its standbys, once and not for each customer, about the interval in which its probes went missing. It complains only if one lost nothing then, and stays if its path has mended by the time that the standby asks.
- The leader's pulse also beats for a thread that is kept from its core.

With seed 178894 on 26 cores that other work shared, at a load of 600, all 900,000 sessions and their routes came up with 118 failovers, no repair and 6 changes of leader. Time 0 was not reached in 5.5 minutes: the machine stayed full,
and most customers were truly not protected at any one moment. Three of its sites on 8 cores reached time 0 in three runs of three.
No run of two or three sites has passed to its end: each was stopped during the patch, which filled cores that other work shared. They had at most three failovers. Three of the four lost packets, and one had duplicates ([Z4](reclaimed-waiting-packet-leaves-twice.md)).
In the other, the kill of two hosts restarted five customers whose shadows were behind, three of which the API had last called protected.

The lab's switches dropped nothing in the smaller runs, so the paths that were given up had been late, and had flapped. One cause of that was found afterwards: a gate that stalled and then fell behind with its socket
counted the stall as silence that it had read through. It must now have read through ten retries too.

At 15f9ecc, with the same seed and 32 cores to itself, the whole fleet reached time 0 after 108 s. It reset no session and lost no change, through the kills and five minutes of the patch. But the
machine was full: a node waited for a core for 346 of 372 s, and up to 23,000 customers were unprotected at a time. By 325 s it had lost 14,843 of 33 million packets, some in moves for over 50 ms. Then other work
took cores too, and the patch stopped at a drain that made no progress.

The scenario has never passed. A switch that drops at random for every node [no longer moves gates](../probes-on-a-budget.md). The twin failed too, since its one core left the controller no time to answer. It passes now that [nodes wake less](../a-node-wakes-once-in-a-beat.md) and hosts run by ticks; the scenario has not been played since. And a leader still steps down when its etcd answers no probe within 300 ms for 1.5 s.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `test_a_site_that_is_short_of_cpu_settles`. These pass: `tests/twins/twins_test.cc`: `ASiteThatIsVeryShortOfCpuFailsNothingOver`; `tests/sim/lossy_link_test.cc`: `ACoreSwitchThatLosesSomeAtRandomForEveryNodeMovesNoGate`, `ASwitchThatFaltersForEveryNodeMovesNoGate`, `ASwitchThatFaltersForEveryNodeMakesNoWorkForEachCustomer`,
`ASwitchThatFaltersWhileTheStandbyIsStalledMovesNoGate`, `ToASwitchIsKeptIfItHasMendedByTheTimeThatTheStandbyIsHeard` `DoNotKeepAGateOnALostPathUntilBfdNotices` and `ToASwitchThatIsLostIsGivenUpForAStandbyThatKeepsStalling`;
`tests/io/reachability_test.cc`: `AStallAndThenABacklogLoseNoPath`; `tests/daemon/etcd_store_test.cc`: `APulseBeatsForALeaderThatIsKeptFromItsCore`; `tests/node/fabric_busy_test.cc`; `tests/runtime/deputy_test.cc`.

**Cost.** A node that alone is kept from its core is waited for, for up to 3 s, unless BFD cannot wait; so is a leader. One that falls silent while it is late is given 125 ms and not 50.
A gate leaves a failing or lossy path one round trip to its standby later. If the standby has itself just stalled or lost probes, or its routers take over 50 ms to answer, a lost path is left up to 0.3 s later, and a lossy one
when the standby has been sound for as long as the gate took to lose three probes. The unit no longer has `RestrictRealtime`, and allows a real-time priority of 1 and a nice value of -10.
The fabric has the datagram `busy` and the records `path_question` and `path_answer`, and `LeaveRequest` has one more field.

**Until it is fixed.** Give each node a core of its own.
