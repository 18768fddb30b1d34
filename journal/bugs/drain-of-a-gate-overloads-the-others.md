# The drain of a gate at peak overloads the other gates for seconds

Bug LX5. Open. Effect: overload.

**Found by** a review from outside, and then `gate-drained-at-peak`, with seed 66102 on 32 cores that ran nothing else.

**How it showed.** Within 0.4 s of the drain's start four or all five of the other gates were overloaded, for 3 to 7 s. Release 0.2.1 lost 2.6 million packets, and 4061b469 lost 10.3 million, in one run each.
In the later run one gate then called ten of its paths lossy, though the lab had dropped nothing. Its customers were moved too, which overloaded the rest again. That is not traced.

**For a while it was probably worse than in 0.2.1.** With seed 84006, on a machine of which a tenth to a quarter was stolen, 2cf28521 lost 16.5 million packets and reordered 100,744, where 0.2.1 lost 4.6 million and reordered 24,427.
A packet does not cost more: at 1.2 million a second and with no drain, the gates took 73 and 75 s of CPU time against 80 and 80, and their profiles were alike. So the suspects are what changed in an overload: [shedding](shedding-drops-more-than-the-excess.md), the leader's quicker relief, and probes that wait.

**Cause.** The leader asks whether a gate can carry the packets, and they fit. But the moves take time too: up to 32 at once for each target, each with a config, a table, announcements on 30 circuits and a new standby.
A gate that is 70% busy falls behind. It then queues its busiest customer's frames, which costs more than to forward them, so it stays behind.

**Tried.** Three moves at once to a gate that is over half busy, and slower loading of tables throughout an overload (`experiments/slow_gates/few-moves-under-load.patch`).
With two gates and 950,000 packets a second, nearly all one customer's, the drain took twice as long and lost 583,000 and 435,000 packets, against 150,000 and none. The machine was busy, and the two builds differed in other commits too. It was not tried on a whole site.

**Since then** four causes have been removed.

| cause | how it was seen | change |
| --- | --- | --- |
| A drain went as fast as its targets could work, and that work goes before their packets. | With next to no traffic, a target went from 0.2 to 0.7 or 0.8 of a core for a second. The profile was flat: 110 gates and as many standbys, at about 2 ms each. | [Planned terms are paced](../../src/controller/README.md#placement) by each gate's word that its packets wait. |
| Tables were loaded at full speed whenever the socket was empty, though frames waited in the backlogs. | By reading. | One chunk in a round throughout an overload. |
| The overloaded gate's paths were then called lossy. | Its log. | [OV2](overloaded-gate-blames-its-paths.md) |
| The quick relief went by figures of different ages. | The leader's log. | [It goes by the gate's own word.](../following-load.md) |

A queued frame is also copied once now, where its block used to grow by doubling and be zeroed first. That is a small part of what it costs to queue.

**A gate that queued stayed behind.** A queued frame costs two or three times as much as one that is forwarded at once, and all of a customer's are queued until its backlog is empty.
One gate with 700,000 packets a second, five sixths of them one customer's, ran for 45% of the time, and twice for 15% of 120 ms. It lost 106,000 and 692,000 packets, with two seeds. It now reads in the order of arrival until frames have waited 100 ms, and lost none with either.
A backlog that is shed is also shortened to nothing, so that the cheap way opens again. That has shown no clear gain: with a pulse of 0.5 s, both changes took the loss from 1.6 to 0.6 million with one seed, and from 1.0 to 1.4 with another.

**On a quiet machine it now passes two seeds of three.** b97a1d35 and 0.2.1 were run alternately with the fresh seeds 92101 to 92103. Neither reset a session.

| | 0.2.1 | b97a1d35 |
| --- | --- | --- |
| packets lost | 5,329,057; 1,957,746; 3,853,410 | 0; **259,149**; 0 |
| reordered | 16,905; 5,090; 15,436 | 1; 2; 6 |
| the drain, s | 3.4; 8.2; 2.9 | 5.3; 8.8; 2.5 |
| the worst route, ms | 2,530; 3,038; 2,884 | **4,073**; 999; 320 |

With the second seed both builds refused to move the heaviest customer, and nearly all of the later one's loss was that customer's, 1 s into the drain. Neither that nor the slow route is traced. 0.2.1's hosts also crowded the machine, so the table does not show the drain's changes alone.

**With stolen time it is far worse.** With seed 91002 and 39% of the time stolen, the gates were overloaded from the first second. It lost 37 million packets, reordered 434,003 and reset 2,115 sessions.
One packet went by a route that had been withdrawn, and two changes of config were replaced before they took effect. 3a4c58bd, with 19% stolen on the same machine, lost 6.2 million, reordered 11,941 and reset none. So a regression under such starvation is not ruled out.
The reordering is not traced. Old gates lagged by over the second for which [a new one waits](lagging-old-gate-reorders-packets.md), and owners were late with their announcements.

A fixed number of moves at once cannot do: even one at a time takes a fifth of a core, and where etcd is slow it would make a drain of idle gates take minutes. A rate would rest on what a move and a packet cost today.

**A gate now [queues nothing for want of time](../dropping-as-it-is-read.md),** so it no longer stays behind. The scenario has not been played since.

**Until it is fixed.** Drain I/O nodes outside the peak, or keep them under half busy.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k gate-drained-at-peak`. It needs the whole machine.
