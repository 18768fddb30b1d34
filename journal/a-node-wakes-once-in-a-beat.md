# A node wakes once in a beat

Topic: failures. All of a node's heartbeats leave together, and what can wait wakes nobody. Heartbeats are still 10 ms apart on each link.

## The problem

An idle host woke 435 times a second, and an idle gate 825 times. Each link had its own timer, and each heartbeat, ACK and journal batch woke its receiver.
A round after a sleep costs about 50 µs with cold caches, whatever it has to do.

## Options

| option | |
| --- | --- |
| Heartbeats 20 ms apart, and a question when one is late | Not built. A failure is noticed a fixed time after the last heartbeat, so each ms between two is taken from the stall that a node may have unnoticed. A host therefore sends 100 datagrams a second to each I/O node at least. |
| Hosts linger 3 ms | Saved 30% of their time in a trial, and routes took 12 ms for 3. It delays handovers too, unless a host knows that one is coming. |
| One beat for the whole site, by the wall clock | Not built. It needs no second socket. But each node wakes twice, to send and to receive, and all hosts' segments reach a gate at once. |
| **The sender says what can wait** | Built. It alone knows, and nothing that is urgent gets slower. |

[The nodes' page](../src/node/README.md#the-beat) has the design. Four things in it were not in the first sketch.

- **The two sockets are one queue.** To read the unhurried one first let an echo overtake a backlog, and windows go by echoes.
- **Silences and leases run from the kernel's stamp.** Otherwise a failover would wait up to 87 ms for a lease, and not 77. The stamp is by the wall clock, so it is not used after that has jumped.
- **A stream is rung by a datagram.** `SO_RCVLOWAT` would hide from `epoll` which streams have something, and a wait for urgent data wakes in the kernel for every segment.
- **A sleep is no stall.** The loop caught up with its sockets after any 5 ms without a round, which was now before every round.

The mark is ECN's, since release 0.2.1 would reject a new kind of bundle and ignores those bits. It never rings, so its streams are slept on as before.

## What it gains

A sixth of `full-site` on four cores of a busy machine, one run each, before hosts ran by ticks. Cores, and wake-ups a second.

| | 5 hosts before | after | 2 gates before | after |
| --- | --- | --- | --- | --- |
| 10 idle customers | 0.19; 2,400 | 0.12; 950 | 0.15; 1,970 | 0.08; 520 |
| 12,000 sessions at rest | 0.94; 8,000 | 0.65; 3,000 | 0.46; 5,100 | 0.39; 4,500 |

Whole sites on 32 cores that ran nothing else, one run each in turn. The later build is 4061b469, so it has [ticks](hosts-run-by-ticks.md) and all else too. At peak the tables were at most 100,000 routes.

| | at rest: 0.2.1 | later | at peak: 0.2.1 | later |
| --- | --- | --- | --- | --- |
| hosts, cores | 7.67 | 2.72 | 12.70 | 6.81 |
| hosts, wake-ups a second | 53,500 | 8,500 | 37,100 | 14,500 |
| hosts, datagrams and writes a second | 31,000 and 20,200 | 25,500 and 18,800 | 50,400 and 43,200 | 40,500 and 26,700 |
| I/O nodes, cores | 2.17 | 1.54 | 4.24 | 4.24 |

Two goals are missed. A host was to send a third as much at rest, and sends 0.86. Heartbeats alone are 19,800 a second, and each tick writes to nearly every other host and is answered. Only fewer peers for each host would change that, which is for placement.
I/O nodes were to take 0.6 as much at peak, and gained nothing. With that many packets they never slept for long, and they now take more and shorter rounds, with 9,700 wake-ups a second for 5,800.

## Cost

An ACK or a keepalive reaches its host up to 20 ms later. A datagram that leaves out of turn no longer puts off the next heartbeat. Each node has one more socket.
