# Judging a run

Topic: testing. A fault excuses only the customers that it hit, until they are served again.

**Problem.** A run with faults loses packets and may reset sessions without breaking a promise. The lab has to say which
losses count. It also has to run on one machine and on a thousand, with faults that it did not make itself.

## What a fault excuses

Argued, not measured.

| option | against it |
| --- | --- |
| judge only `expect` | a scenario with no limits would pass a blackhole |
| excuse everything while any fault is in force | a kill without `for_s` excuses the rest of the run, and the partition promise could never fail |
| excuse the customers that a fault hit, until they are served again | needs to know where every customer was at every moment |

We chose the third. The operator polls the API for placements and keeps every change, and the verdict is computed
afterwards from that history and the peers' records. So it can be tested on doctored records
(`tests/lab/judge_test.cc`), and a fault made from outside is simply added to the history. The price: placements are
Perch's own word, seen up to 250 ms late. A controller that lied about them could widen an excuse, though not change a
figure.

Mistakes so far:

- A paused host stays listed as holding a copy until it wakes. We counted its customers as hit for that long, and
  `recovery_s` came out as the length of the pause, 2.002 s. Copies on a node now count only at the moment of the fault.
- Any fault that named a node explained why its machine's record was broken off. `others` in a partition names every
  node, so a power cut that the report had not been told of passed. The test across machines found it; only a kill
  explains that now.
- With two of three controllers paused, the last placements that we had seen still said "serving", so an excuse ended
  while its customer had no host. A random scenario found it. Time in which the controllers are silent or cut off now
  counts as not recovered, for customers that a fault has hit.
- A pause of a gate showed 103,841 lost packets and a longest gap of 0. The gap had been filed under the step before,
  where its first packet was sent. A fault's window now begins 20 ms early, and a gap shows in every window that it
  lasts into.

## Changes that were given up

A request that times out in a paused controller can land after a later one for the same customer, which would look like
an acknowledged change being undone. That would be the client's fault. After a timeout the lab repeats the same version
until it is acknowledged, and leaves that customer alone until the faults have been over for five seconds. We did not
wait to see it happen.

Peers cannot see a change that etcd has lost while the owner still runs it. So at the end the lab applies every
customer's last acknowledged config as a dry run, and anything that would change counts as lost.

## Partitions on one machine

One loopback address a node and nftables were the plan. But etcd cannot be told which address to connect from, so all
members would come from 127.0.0.1. Matching on the socket's user needs more than the one user that an unprivileged
namespace has; matching on ports races with new connections. Neither was tried. Each controller gets a network namespace
and a veth pair instead, and keeps its 127 address through `route_localnet`; a trial showed each one's own address as
the source. This is done only for scenarios with network faults, so no other figure pays for it.

## Many machines

Each machine could have played the steps by its own clock, with no talk at all. But `leader`, `host-of:` and `when:`
depend on the moment, and two machines could disagree: a new leader would kill itself too. One operator therefore
decides, and posts cues that name a step and its nodes. The others fetch them and look the step up in their own file.
One machine uses the same cues without the network, so both forms run the same code. A restarted machine reads the cues
from the start before it starts its daemon, and so knows whether that should be running.

We first gave the two reflectors of a machine one address and two ports. Perch refused the config: a switch is known by
its address, since real ones send from any port. They share a switch now.

## What the first full runs found in Perch

`drain-150.yaml` lost no packet on its first run, but churn took up to 4.4 s for the full tables while they were copied
(1.9 and 1.5 s in two more runs; other customers under 0.3 s). A shadow that was the source of a copy replayed one batch
of its journal for each chunk that it sent. We reasoned, without tracing it, that it fell behind until its owner stopped
routing to let it catch up. With replay going first the worst was 0.6 s. All four runs shared the machine with other
work.
