# Small machines

Topic: packets. On one-core VMs nodes linger longer and copy in longer turns. The goals there are missed.

`drain-150-small-machines.yaml` is the drain on one-core VMs, one node to a machine. **Its goals are missed.** This is
how far we got, and what we learned of the machines.

## The problem

On one big machine a datagram is cheap. On these VMs it costs far more than its bytes, and a core that copies a full
table is the same core that forwards. Our first run across 20 of them, with nodes that sent whatever they had after each
round, spent the cores on tiny bundles.

The machines also stop. `bench/machine_noise.py` notes silences that have nothing to do with Perch, and saw them last
356, 670, 1,023 and 1,039 ms. A stopped gate is an outage for its customers, whatever the protocol.

## What we tried

One run each, on 25 VMs, with different seeds, so the rows are no controlled comparison.

| | drain, s (goal 15) | packets lost (goal 0) | median customer's longest stall, ms |
| --- | --- | --- | --- |
| linger 2 ms, seed 1 | 19.3 | 1,201, in a machine's silence of 1,023 ms | |
| linger 4 ms, seed 2 | 18.3 | 0 | 64.3 |
| and longer turns for copying, seed 3 | 9.9 | 4,716, in a silence of 670 ms after the drain | 62.9 |
| the same with no drain | | 29,811 | 51.3 |
| the same, with a host killed in the drain | 38.4 | 4,958, of which 358 were bystanders' | |

No run reset a session. The drain adds 11.6 ms to the median stall, where 10 is allowed. In the last row routes were
delayed by up to 1.6 s.

We kept the longer turns, and left the linger (how long a node lets datagrams gather) a setting: 4 ms suits these
machines, and would only add delay on good ones.

## What the failure runs changed

In the first run of `machines-fail.yaml` we gave the machines no racks, and our partition cut off gates together with
their hosts: 130 resets. That was the experiment's fault, and the saturated cores'.

The second reset 90 sessions of three customers. Their owner had given up a silent shadow after 250 ms, just before its
own rack was cut off, so the shadow was promoted while behind. A slow shadow is still given up after 250 ms, as it is
holding up a live owner. One that says nothing at all now gets 700 ms, and one whose stream closes gets none. The third
run reset no session.

## Wrong guesses

We took loss on these machines for the drain's. The run with no drain lost six times as much as the one with. Until a
run can be had on machines that do not stop, the goal of no loss says more about them than about Perch.

## A second attempt

26 VMs, one run each, and not always the same machines. They differ by a factor of 1.9, which is more than most of these
rows do.

| | drain, s | with a host killed, s | lost in the plain drain | median stall, ms (45.3 with no drain) |
| --- | --- | --- | --- | --- |
| placement follows load, e7e661d | | 26.5 | | |
| and gates [keep the payloads](parking.md), a990d8a | 11.4 | 51.5 | 0 | 56.7 |
| the same again, 7ef7feb | | 53.4, 21.9, 31.3 | | |
| copies are cheaper, and get a third of a busy host, 0c7157b | 17.2 | 37.8 | 0 | 53.2 |
| the same, on slower machines, 5444e16 | 34.6 | | 0 | 85.3 |

**The bottleneck is the hosts' CPU.** After the kill, five hosts carry what eight did. Four of them had no idle time,
and `perchd` got 32 to 40% of each core; the machine's own network took the rest. A full table is 12 MB and takes 3.5 s
to a host with time to spare. To or from a full one it took up to 50.

We had suspected that the dead host's shadows used up the budget for copies, and then a copy that stalled and began
again. The logs show neither: the copies ran from the start, and crawled. Our third guess was that a copy got one chunk
for each round of a hundred customers. It now gets several, and we kept that, but the runs show no gain, and do not rule
out harm. It needs alternating runs on the same machines.

## Not tried

Two gates for one customer, which is what a stopped I/O node would need. Handing the customer to its shadow first would
empty a host sooner, but the drain is done only when a new shadow has been built.
