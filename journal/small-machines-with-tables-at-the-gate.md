# A site on small machines, with tables at the gate

Topic: runs. `site-small-machines` on 85 one-core machines, once gates forward by table and probes have a budget.

**The question.** On one machine a datagram costs 2 µs, and between one-core machines over 25. Release 0.1.0 lost a tenth of its packets
there, while it passed on one machine. Does the site now keep its packets, and patch itself with room to spare? The scenario needs 85 machines,
and fewer would not have its mesh of 27 I/O nodes and 34 hosts.

## One run, at 74030e9

Seed 80417, bundles, forwarding in user space. **It failed.** [The report](runs/scale/site-tables-at-the-gate.json) has the rest. The other two
columns are from [another day's machines](scale-runs.md), whose processors can differ twofold.

| | 74030e9 | a1e777d | dd22e92 |
| --- | --- | --- | --- |
| packets lost before the first fault | 0.24% | 12.0%, 9.5% | 0.5% |
| in all; worst loss around a move | 0.24% of 449 million; 1,354 ms | | |
| every host patched | 110 s | not in 285 s | 124 s |
| an I/O node sent, datagrams/s | 1,800 to 3,300 | 9,343 | 4,981 |
| the median machine, from outside | 77% busy | 98% | 92% |

No session was reset, no route was wrong, and no packet was misdelivered.

**What bounds it.** Perch itself took 10 to 23% of an I/O node's core, and the machine's virtual network about 40%. The busiest I/O nodes were at 97 to 100%.
Four of the 27 had 20 of the 29 overloads, one of which lasted 42 s. The leader balanced packets a second alone, so it saw nothing to mend. That these
overloads account for the loss is likely, and was not traced customer by customer.

## Relieving slow gates, which was taken out again

The leader noted the load at which an I/O node's overload began, and kept that node an eighth below it. In scripted tests one slow gate was relieved, and
when all were overloaded at once, nothing moved. **The question** was whether that ends the loss. One machine cannot say, as its cores are alike.

22a11f2 ran with seed 80418 on another 85 machines, whose median was 83% busy.

| | |
| --- | --- |
| lost before the first fault | 0.04% |
| lost by 166 s, with the patch under way | 0.3% |
| lost by 366 s, when the run was stopped with the patch unfinished | **7.8%** |
| sessions reset, all after 300 s | **2,983** |
| moves, against 2,963 in the first run | 7,318 |
| overloads, against 29 | 159, at 26 of the 27 gates |

No node crashed. Our reading is that the relief fed on itself. With every gate near its limit, they are overloaded in turn and not at once. Each sheds onto those that
have yet to fail, and an overloaded gate counts only the packets that it reads, so its limit is learned too low. The leader's log was not fetched, so that is not proved,
and that build also had [other changes for overload](overload-that-feeds-on-itself.md). The code is in `experiments/slow_gates`.
Balancing cannot make room that the site lacks; fewer datagrams can.

## Without the relief

**The question** was whether the site is steady again without it, and with those other changes. fda59ef ran with seed 80418 on a third set of machines, 78% busy at the median.
It reset no session, made 2,954 moves, had 54 overloads, and patched every host in 120 s. That fits the reading above. But **it still failed:** it lost 0.65% of 469 million packets,
and one customer lost packets for 5.9 s around a move. Whether that is worse than the first run for the code, the seed or the machines is not known.

## What makes a gate slow

**The question.** Is a slow gate a slow processor, or a gate with more peers? Does the site pass if its gates get the best machines, and how does dd22e92 fare on those?
One machine has neither such processors nor such a network.

Each machine ran a short test of its speed. The best 27 became I/O nodes, and the worst 34 hosts. The second set was also ranked by *stolen time*: that for which a virtual machine
wants its core and does not get it. The rows are in the order of their runs. **All failed,** and none reset a session.

| machines | code | seed | lost in the 30 s with no step | lost in all | worst loss around a move | patched in | median machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first set | c0158eb | 90121 | 50,876 | 0.21% | 2,230 ms | 125 s | 81% |
| | [c0158eb](runs/scale/site-most-stolen.json) | 90122 | 464,583 | 0.86% | 4,134 ms | 135 s | |
| second set | [that](runs/scale/site-least-stolen.json), with the first try at [G590](bugs/late-hosts-fill-their-gates.md) | 90123 | 0 | 0.0005% | 0 | 110 s | 73% |
| | dd22e92 | 90123 | | 0.07% | | 275 s | 91% |
| | with G590's fix and the changes below | 90124 | 0 | 0.045% | 1,801 ms | 132 s | 79% |

**It is neither.** The processors were all of one model, and an overloaded gate had as many datagrams as ever. What it had lost was its core, to other tenants of the same computer:
three gates were overloaded in the same seconds, again and again. These are the gates' seconds in the second run:

| stolen | seconds | of which overloaded |
| --- | --- | --- |
| under 10% | 5,138 | 0.6% |
| 10 to 20% | 347 | 22% |
| more | 455 | 85% |

A gate's machine is usually 56% busy. Perch takes 14 of those points, and the virtual network most of the rest. When a quarter of the time is stolen, the same work also takes 1.6 times as long,
so less than half a core is left. **That bounds the site:** even a gate that cost nothing would then be nearly full. Choosing machines helps for some minutes, until the other tenants change.

The best run lost 2,362 packets in two moments. An overload of 335 ms shed 130. The other 2,232 were of two customers with the same gate and owner, within 85 ms, with no overload. That was not traced.

**Two changes came of it,** for nodes that linger long. Such a gate sheds only after 480 ms, not 200, which would have saved those 130. And it works off its queues for a sixth of its linger in each round, not for 50 µs,
since each round ends with a datagram to every peer. The second is argued only. The runs differ too much to show the gain of either.
