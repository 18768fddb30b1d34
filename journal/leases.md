# A gate forwards under a lease

Topic: ownership. A gate forwards by its table only while its owner, or two of shadow, standby and leader, renew a lease. A member's lasts 70 ms, costs nothing for each customer, and makes a failover take 77 ms in place of 50.

## The problem

While every packet visited a host, a replaced gate was harmless: its owner had left, and sent it nothing more. A gate with a table needs nobody, and its kernel program does not even need the process.
It would forward by routes that the peers have seen withdrawn, and each packet would draw the switches back from the next gate. Three wishes pull apart:

- no two gates forward for one customer at once;
- no stall or crash of hosts stops a packet;
- a failover stays inside BFD at 3 x 100 ms, and the simulator's `gate_down` allows 100 ms of loss.

## Who grants

The grantors must overlap every set whose word lets another gate start. We added a kernel program to `spec/ownership.pml`, gave it every grant that had not been revoked and waited out, and asked Spin.

| a lease on the word of | Spin |
| --- | --- |
| the owner; the promoted shadow | holds |
| the shadow and the standby; the standby and the leader; the shadow and the leader | holds |
| the shadow alone, in a term with a standby | fails: owner and standby end the term by rule 8 (weakening 32) |
| the standby alone | fails: the hosts leave for a third I/O node (33) |
| the leader alone, in a term with a standby | fails: a failover needs no leader (34) |
| the owner, after a promotion | fails: the shadow's consent is then enough (35) |

The first design lacked "the shadow and the leader". It matters in a site of two racks, where owner and standby are lost together.

We wanted the leader out of it, as a controller should be on no packet's path. That cannot be done. To a gate and its standby, the loss of both hosts looks like a partition behind which the hosts have turned to a third I/O node.
We also weighed a mark in etcd that lets the standby vouch alone. It needs no clock, but a stall of two hosts would cost a write for each of their customers. And a lease that the leader gives only on request would have to
come within 40 ms of the doubt. So the leader renews all the time, with the message that it sends every 100 ms anyway.

## How it is renewed

The spike took any echo of the gate's stamp for a renewal. That is wrong: a host that has left one customer's term goes on echoing for the others, so a gate that wakes has its lease back (`lease.pml`, weakening 3).

| option | |
| --- | --- |
| a renewal for each customer | 2,500 customers x 3 members x 100 a second |
| a list of revoked customers in each heartbeat, until it is acknowledged | up to 20 kB, and one more protocol |
| a request and an answer for each link | up to twice the datagrams on an idle link |
| **a generation for each link, in the header** | 12 bytes in each datagram; a revocation makes the gate ask again for the link's other customers |

A planned move revokes nothing, since the member is told that the gate has left.

The header carries the lease's end, and not only the generation. A gate that sends but cannot hear has fresh stamps at its hosts until they leave, so by the echo alone its successor would wait 50 + 77 ms.
A member therefore renews only for a datagram that shows the gate to hear it.

## How long

Machines stall for 140 ms by themselves. A lease that rode that out would need 160 ms and a wait of 176, which leaves BFD at 3 x 100 ms no slack and breaks the 100 ms of `gate_down`. The spike's 40 ms lapses after two lost heartbeats.
We chose 70 ms, and made a lapse harmless instead: packets then take the host's path, and those that no host answers go by the table when the lease is back. One stalled host causes no lapse, nor do two.

If the lease ended whenever a gate left its term, data would wait, between the gate's leaving and the old owner's veto, in every move of an owner. So a gate that stays the gate forwards on for one lease, and says so (weakening 41).

## What was checked

- Spin: 13 and 18 million states with leases, and two small models for the clocks and the table. Each of 30 rules, removed, is caught ([the table](../spec/README.md)).
- The simulator asks each I/O node's kernel, at every step, whether it would forward. No seed failed: 2,100 with user space forwarding, 3,100 with kernels, 400 of the rarer ordeals, and 2,000 under `forwarding: host`.
- With a rule removed from the code, that check failed 16 of 50 seeds of `paused_gate` (no wait for the lease), 18 of 100 of `chaos` (segments overtake the table) and 5 of 100 of `blackout` (no deadline).
  Random seeds did not notice a missing wait for the leader's lease (0 of 200), nor a missing fence, since a gate that relays also takes its table out of use;
  `tests/ownership/lease_test.cc` has both, and `tests/sim/lease_test.cc` stages the partition that needs the first.
- `cut-in-a-handover.yaml`, on four cores of a shared machine: none of 2.5 million packets lost, and a longest stall of 9.9 ms, probed every 6.1.
- At full size in the simulator, `crash-80.yaml` lost none of 24.7 million packets. `crash-80-no-copy.yaml` lost 1 of 38.4 million, and stalled for 4.7 ms at most. A smaller copy of it lost none in three seeds
  without churn, and about 200 in each with 20,000 changes a second. So what is lost goes to routes that changed while no host could hear of it.

## What it costs

- A silent gate is replaced after 77 ms, and not 50. One that hears its standby is replaced as soon as before.
- A term with a member or a gate that is gone is waited for 231 ms, under `forwarding: host` too, as the old gate may have other config. That mostly falls within rule 4's wait.
- A gate that is named by the leader, and cannot hear the old one, waits up to 440 ms for the leader's lease. That has run out already if the old gate fell silent.
- A gate whose own process stalls for over 50 to 70 ms stops forwarding in the kernel too, even while its deputy says that it is busy. Its packets wait in the socket, as far as they fit.
- With both hosts lost, forwarding stops while there is no leader.

## What the table did not make needless

Stand-ins, pledges and granted frames were to go if the promises held without them under `forwarding: host` too. In the simulator, with an owner paused for 2 s ([the patch](../experiments/no_stand_ins) holds frames instead):

| longest stall, with no packet lost | with stand-ins | without |
| --- | --- | --- |
| `forwarding: gate` | 0.5 ms | 0.5 ms |
| `forwarding: host` | 32 ms | 403 ms |

The five promises do hold without: 100 seeds of `host_down` passed. But a customer whose table does not fit would wait 400 ms for each silent owner, and lose what exceeds its 32 MB of queue. So stand-ins stay.
Where the gate has the table, they get only what it cannot decide, such as packets to be fragmented.

Pledges have nothing to do with packets. They are what lets an owner go on when gate and shadow are lost together, and without them those cases of `TwoMembersLost` fail under either setting.
[Granted frames](bugs/crash-loses-waiting-packets.md) are for packets that no table can decide.
