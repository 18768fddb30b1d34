# A whole night at a full site, and the other scenarios that need 32 cores

Topic: runs. `full-site-night` loses nothing in its patch after three changes to how gates work on tables, and still misses two limits. The fleet now starts on one machine. A full site cannot be upgraded live.

## The questions

They were written before the runs.

1. Does `full-site-night` pass? It has not been played since the hosts began to run by ticks. If not, what fails, and why?
2. Does `fleet-on-one-machine` start now that hosts are cheaper, and what bounds it?
3. Does a full site of 0.2.1, with borders, upgrade live and go back?
4. Do the scenarios that stand for open bugs still fail, with fresh seeds?

All ran on one virtual machine with 32 cores of an AMD EPYC, with borders, at fd3cb450 unless a change is named. The stolen share is of the whole run and all cores. It came in bursts of up to 60% that lasted 5 to 30 s.

## The night

All but the first had extra logging in the nodes and the lab. "The patch" is the scenario without its kills. No two had the same seed or the same stolen time, so the table does not show what each change gains.

| seed | what | stolen, % | start, s | patch, s | packets lost in it | resets | its worst stall; route, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 70101 | all | 9.6 | 72 | 96 | 26,696 | 0 | 117; 5,825 |
| 70104 | all | 6.9 | 68 | 86 | 1,100,975 | 0 | 1,767; 4,418 |
| 70106 | the patch, under a profiler | 13.6 | 90 | 105 | 2,169,915 | 0 | 653; 4,068 |
| 70112 | the patch; tables freed in spare time | 8.1 | | stopped in wave 3 | 1,509,238 | 586 | 690; 23,752 |
| 70114 | and loading ends no overload late | 3.8 | 64 | stopped after wave 3 | 4,841 | 0 | 147; 2,571, in the first two waves |
| 70116 | all; and a gate's own changes go first | 4.6 | 67 | 71 | **0** | 0 | 85; 675 |

All failed. The last missed only [two limits](bugs/night-misses-two-limits.md), and lost 23,158 packets when its gate was killed. The changes are [NT3](bugs/freeing-tables-overloads-a-gate.md) and [NT4](bugs/standbys-tables-hold-up-a-border.md).

- In 70101, 1.3 million more were lost around the kills, while 30 to 40% was stolen.
- In 70112 a fifth to a third was stolen during the second wave. The borders' hosts got under half a core, which is what they need at rest. The lab then logged 150,000 late routes a second and offered a quarter of its load, so the resets are probably of our making.
- The starts of 70101 and 70106 reset 32 and 59 sessions. In the first, all gates had lost the lab's switches for half a second. In the second, half of the time was stolen.

## The fleet on one machine

Seed 70105 met [a bug of the lab's](bugs/labs-labels-meet-a-borders.md). Seed 70117, with the three changes, converged after 108 s with 900,000 sessions, no reset, and 31 GB. About 4% was stolen.

| at rest | processes | cores |
| --- | --- | --- |
| hosts | 408 | 16.7 |
| I/O nodes | 24 | 3.8 |
| controllers; their etcd | 36; 36 | 2.1; 1.8 |
| the lab | 1 | 1.9 |

A quarter of the machine's time was the kernel's, and no function had 3%. So the bound is the number of processes that wake, and no one piece of work. The machine was 10 to 17% idle throughout, yet nodes stalled for 100 ms.
Up to 27,000 customers were called not ready at a time, 395 moves failed, and 211,000 of 19 million packets were lost. Of the 614 resets, 583 were hold timers, and 30 a restart. After 155 s of the patch, two sites had done two batches each, and we stopped it.

## The upgrade

The night's site at 500,000 packets a second. Each node ran 0.2.1 until it was restarted. All three were stopped by hand, and none reached the way back. [NT1 and NT2](bugs/large-border-cannot-change-build.md) have the causes.

| seed | route changes a second | stolen, % | start, s | the second wave |
| --- | --- | --- | --- | --- |
| 70107 | 5,000 | 9.7 | 135 | A border's copy did not end. 109 sessions were reset with nothing stolen. A burst of 40% then made that 1,271, and packets were lost. |
| 70113 | 500 | 4.9 | 153 | The same, with 112 resets and 4 packets lost. |
| 70115 | 5,000, and the borders' hosts left out | 4.4 | 137 | It took 85 s, with no reset or loss. |

With 22 customers on three cores, the way there and back passed.

## The others

| scenario | seed | stolen, % | verdict |
| --- | --- | --- | --- |
| `crash-80` | 70102 | 0.8 | passed. Its start took 108 s. |
| `slow-leader` | 70108 | 4.7 | passed |
| `slow-hosts-under-churn`, beside the next | 70111 | 10.2 | passed |
| `gate-silent` | 70110 | 8.1 | **failed:** [NT5](bugs/false-path-down-spends-the-standbys.md) |
| `reflector-reboot` | 70103 | 10.6 | **failed:** [KN119b](bugs/packets-lost-after-a-reflector-is-cut-off.md) and [KN119](bugs/reflector-reboot-delays-packets.md) |
| `busy-gates-patched` | 70109 | 4.4 | **failed:** [KN124](bugs/patch-overloads-the-other-gates.md) |

`crash-80-no-copy`, `double-site` and `large-site` were not played, for lack of time.
