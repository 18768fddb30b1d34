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

## Beside dd22e92, on the same machines

**The question.** Is a slow gate a slow processor, or a gate with more peers? Where do its datagrams go, and how does dd22e92 fare on the same machines? One machine has neither such processors nor such a network.

**The next question.** Does the site pass if its gates get the machines from which least time is stolen?
