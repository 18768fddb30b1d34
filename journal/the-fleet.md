# The whole fleet

Topic: runs. Twelve sites with 30,000 customers were patched at peak on 1,000 machines, in 160 s. The run failed: it lost 0.08% of its packets, reset 4 of 900,000 sessions, and crashed a host. On one machine the fleet no longer starts.

[Later runs](the-fleet-with-joined-sites.md) joined the sites' borders.

## On 1,000 machines

**The question.** Do twelve sites that share VPNs stay right, and as fast as one, while all are patched at peak, through crashes and with one site cut off?
One machine cannot carry them even at rest, and fewer machines carry fewer sites.

The plan was to pass `fleet-on-one-machine` and [`site-small-machines`](small-machines-with-tables-at-the-gate.md) first. **Neither passed.** We went on, since both fail for want of CPU, and neither could answer that question.
`two-half-sites-small-machines` went first on 85 machines, to see a site with borders through a cut. It failed on loss alone: 0.03%, and 87 ms around a move.
A tiny form with four sites had failed badly on a machine that was full of other work, where the lab itself stood still for seconds: 3,177 resets, and two packets at the next-best exit of a lost session.

`fleet-small-machines` ran once, at ecca472 with seed 90126, with borders. [The report](runs/scale/fleet-small-machines.json) has the rest. The operator's machine had four cores and the others one.
The best machines became I/O nodes, and each sent a datagram along its site's paths every 12 s, as this network stalls on idle ones. Sites share their VPNs through the lab's reflectors.

| | measured | goal |
| --- | --- | --- |
| 900,000 sessions up; 308 million routes whole | 22 s; 86 s | |
| packets/s at each site | 1.96 million | 2 million |
| packets misdelivered or duplicated; copies diverged | 0 | 0 |
| packets lost, of 6,636 million | 0.077% | |
| the same in the 30 s with no step; the longest gap there | 0.018%; 999 ms | |
| worst loss around a move | **3,087 ms**; one site of the twelve had none | 50 |
| sessions reset | **4** | 0 |
| unexplained updates, to the backbone and to customers | **108; 1,020** | 0 |
| changes of config counted as lost, of 17,448; wrong routes | **15; 20** | 0 |
| each site patched in | 107, 110, 111, 119, 119, 119, 120, 122, 133, 148 (cut off), 150 and **160** s | 1.25 times a lone site's 110 to 135 |
| the median machine, from outside, before the patch | **79%** busy | 75% |
| failovers of a customer's gate, with no gate killed | **774** | 0 |
| `perch status` for the fleet, afterwards | 0.5 s | |

### Why it failed

- **The lost config and the wrong routes were the lab's mistake,** [G592](bugs/lab-changes-config-unannounced.md). At four updates for each of those changes, so were 60 of the updates to the backbone.
- **A host aborted,** which is [G591](bugs/copy-meets-an-announcement.md). Both are fixed, and the fleet has not run since.
- **The four resets** were of one customer in the same site, whose routers had heard nothing for 7 s. In those seconds an I/O node there had 58 to 79% of its time stolen and no idle time, and the resets came as its customers failed over.
  That it was their cause is likely. The other unexplained updates were all in that site.
- **The loss** goes with stolen time, as in a lone site. 114 of the 324 gates were overloaded at some moment: in 45% of the seconds in which a fifth or more was stolen, and in 0.3% of those with under a tenth.
  The gates' failovers were not traced one by one. Nor were the repairs of about ten terms, at moments when no node had been killed.

So twelve sites are about as fast as one, and no site's trouble spread to another. The run's worth was G591, which no smaller run and no seed had shown.

## On one machine

`fleet-on-one-machine` did not reach time 0 in two runs, and was stopped.

| | after | sessions up, of 900,000 | cores: hosts, I/O nodes, controllers |
| --- | --- | --- | --- |
| c0158eb | 180 s | 849,000 | 13.5, 8.3, 2.5 |
| with [G590](bugs/late-hosts-fill-their-gates.md) fixed | 120 s | 514,000 | 12.8, 3.3, 3.0 |

**What bounds it.** One of its sites, alone on this machine, takes 3.4 to 4.1 cores, and a1e777d's takes 4.2. Twelve need over 40, where the machine on which it [once passed](what-a-site-costs.md) needed 19.
We did not run that older code here, so how much of this is the machine's slow memory is not known. A quiet host makes 300 rounds a second, each with cold caches. Three tenths of its time go to the journals' TLS streams,
and a quarter to the sandboxes. The only single cost was opening a file to read its own memory, at 5%; the file now stays open.

This kernel also left a fifth of the cores idle while 300 threads waited. Tying each node to a core used them all, and the start got no faster.
