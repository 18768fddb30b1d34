# The main job, with tables at the gate

Topic: runs. Beside release 0.1.0, a drain takes three fifths of the time and a packet a third of the delay. `full-site` still failed one run in three.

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

## What is not understood

- **The failed run** lost packets from 0.26 s, before any step, and its last losses were around moves at 4.5 s.
  That fits heavy customers who began on one gate, before the leader knew their traffic. A replay of that seed on ab9aca8 bore out a part: 15 of the 25 full tables began
  on one of six gates, and the leader had to move 17. Another gate was marked as overloaded for 24 s. That run lost nothing at the start, but failed too: it lost 159,978
  packets at 12.6 s, while other work ran on the machine.
- **Hosts still take three quarters of their CPU,** though no packet visits them. They have not been profiled at this size.
- **Reordering is new.** Packets that wait for a neighbour can be overtaken now; whether that is all of it was not checked.
- **`full-site-plain` did not start** on that machine, whose gates could not have XDP. The reason was cut from the output. It starts on another.
