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

**What was changed for it.** The leader now notes the load at which an I/O node's overload began, and keeps that node an eighth below it. It forgets that
once the node has carried more. Weighing nodes by their CPU time would miss what the network takes outside the process. When all gates are overloaded,
none is a target, so nothing moves. `tests/controller/overload_test.cc` has both cases.

**The next question** is whether that ends the loss. One machine cannot say, as its cores are alike.
