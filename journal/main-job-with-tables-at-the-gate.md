# The main job, with tables at the gate

Topic: runs. Beside release 0.1.0, a drain takes three fifths of the time and a packet a third of the delay. `full-site` failed whenever a gate fell behind once, until diverted senders got its spare time.

a1e777d and e2c92d8 ran alternately on an otherwise idle 32-core virtual machine, with seeds 61241 to 61243 and gates in user space.
e2c92d8 has tables at the gate, the faster copy and placement groups, but not yet the probes' budget. The figures are of all those together.

| | a1e777d | e2c92d8 |
| --- | --- | --- |
| **`drain-150`** | 3 passed | 3 passed |
| the drain, s | 2.21, 2.23, 2.23 | 1.51, 1.21, 1.31 |
| the worst stall, ms | 12.2, 10.9, 12.3 | 5.2, 6.0, 4.0 |
| median delay, µs | 992, 960, 928 | 368, 352, 352 |
| delay at 99%, µs | 2,176, 2,048, 1,984 | 704, 640, 672 |
| hosts' CPU, s | 157, 154, 149 | 116, 109, 113 |
| I/O nodes' CPU, s | 72, 69, 66 | 71, 65, 67 |
| bytes a route; only the later counts gates | 243, 235, 217 | 219, 221, 221 |
| packets reordered | 0, 0, 0 | 13, 5, 5 |
| **`full-site`** | 3 passed | 2 passed |
| packets lost, of 91 million | 0, 0, 0 | 0, **736,556**, 0 |
| the drain, s | 2.73, 2.99, 2.66 | 1.39, 1.27, 1.36 |
| the worst stall, ms | 67, 58, 58 | 16, 100, 15 |
| delay at 99%, ms | 5.1, 6.7, 6.9 | 2.6, 12.8, 2.0 |
| hosts' CPU, s | 680, 714, 728 | 538, 561, 556 |
| packets reordered | 0, 0, 2 | 48, 1,683, 38 |

`crash-80` passed once on e2c92d8, with no loss and a worst stall of 10 ms.

## Why `full-site` failed

**The first guess was placement.** In a replay on ab9aca8, 15 of the 25 full tables began on one of six gates, and that run lost 159,978 packets beside other work.
55afc87 then lost 6.2% with seed 83117 beside one stray process, and 0.26% with that seed on a nearly quiet machine. But in that last run the leader had
evened the gates out 7 s before the first loss.

**Its logs showed a fault that fed on itself.** As the drain filled the machine, one gate's queue stood. It diverted its heaviest senders, as it would a flood's,
and stayed overloaded for 8.5 s. Diverted traffic was read 8 kB a round, and only once in 16 rounds if a timer was due. A customer with 150,000 packets/s would need
7,500 rounds a second. That pace was chosen when each packet made later work at a host. Now the diverted get a whole slice whenever the other queues are empty.
`tests/runtime/excess_test.cc` has the rule.

55afc87 and e20b3b0 ran alternately on an idle machine, with seeds 83117 to 83119. They differ in no other way that touches packets.

| `full-site` | 55afc87 | e20b3b0 |
| --- | --- | --- |
| passed, with no packet lost | 3 | 3 |
| the worst stall, ms | 22.6, 24.4, 16.5 | 15.4, 11.4, 11.2 |
| delay at 99%, ms | 4.4, 2.0, 1.9 | 3.5, 1.5, 1.5 |
| the drain, s | 1.35, 1.25, 1.41 | 1.48, 1.12, 1.17 |

So an idle machine does not show the loss, and **these runs do not prove the cure.** One run of the later commit beside several other sites, where a node waited for a
core for 40 of 50 s, still lost 3.1%.

## With circuits, history and tagged messages

a1e777d and f09039e ran alternately on an idle machine, with seeds 90351 to 90353. All twelve runs passed, with no packet lost. f09039e still had
[the relief of slow gates](small-machines-with-tables-at-the-gate.md), and a limit on the customers that one round attends to.

| | a1e777d | f09039e |
| --- | --- | --- |
| **`drain-150`:** the drain, s | 2.70, 2.35, 2.31 | 2.03, 1.91, 1.40 |
| the worst stall, ms | 15.1, 20.8, 15.7 | 7.7, 4.7, 7.2 |
| bytes a route | 222, 256, 225 | 206, 189, 215 |
| hosts' CPU, s | 152, 151, 151 | 122, 124, 118 |
| **`full-site`:** the drain, s | 3.09, 2.22, 3.58 | 1.48, 1.74, 1.28 |
| the worst stall, ms | 55, 37, 53 | 27, 13, 13 |
| delay at 99%, ms | 5.9, 8.2, 7.2 | 1.4, 1.5, 1.3 |
| packets reordered | 0, 0, 0 | 80, 38, 106 |

**So `drain-150` has given back half of its gain:** it takes 0.81 of a1e777d's time, where e2c92d8 took 0.59. Copies are now tagged, and sandboxes carry their sessions' history. [Later runs](benchmarks-of-release-0-2.md) gave 0.58, and so do not bear that out.

## Where the time goes

One profile of 55afc87, of 6 s at peak.

- **Hosts** take 37% of a core each, though no packet visits them: 10,000 route changes a second go to 30 peers each. BGP and TCP are 30% of that, over half of it in shadows, and system calls 23%.
- **I/O nodes** take 75%. Half is system calls, and 18% alone is the datagram that each round sends to each of 33 hosts. Deciding packets is 17%.
- Each I/O node stood still for 10 ms a second while it read 25,000 circuits' counters. It now reads only those that have counted.
- **Reordering is new,** and not traced. Packets that wait for a neighbour can be overtaken now.

`full-site-plain` did not start on the first machine because its kernel's verifier [gave up on the gate's program](forwarding-in-the-kernel.md#the-verifier).
