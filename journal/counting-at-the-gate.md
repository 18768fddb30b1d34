# The gate counts each circuit's packets

Topic: packets. The gate keeps the counters of `perch show circuits`, and the leader relays them to the next gate. If a gate's counts are lost, they start again under a new time of discontinuity.

## The problem

Sandboxes counted, and sent their counts to the shadow every 5 s. So [a crash took bytes off a counter](bugs/counters-go-backwards.md)
that is used for billing, and [a stand-in's packets were missed](bugs/stand-in-is-not-counted.md).

## Where to count

| option | result |
| --- | --- |
| Send the counts to the shadow more often | Not built. It narrows the loss, and does nothing for a replacement. |
| The stand-in tells the owner | Built earlier, and undone: it counted 29 of 25 packets. |
| At the gate, as a frame arrives | Not built. In a gate's move a frame can be held, relayed and flooded, so it arrives at two gates. It would also count what no sandbox got, which the fields never meant. |
| **At the gate, as a frame is answered** | Chosen. A parked frame's ticket is honoured once, and an old gate's counts are final when it leaves. |

A frame that is not parked is counted as it goes to the host, as it is never sent twice. Only the host knows why it dropped a frame,
so it answers with a `verdict` record, which the gate ignores if it has given the frame to another host. The fast path sends none.
A packet that waited for ARP at a dead owner is answered twice; the gate subtracts the first, behind a floor that keeps readings from falling.

## How counts follow the gate

| option | result |
| --- | --- |
| In the handover's signals | Not built. Up to 1,024 circuits do not fit a datagram, and the pause would wait for them. |
| Sums in etcd | Not built. A write for each move of a gate, and a restore would take counters back. |
| **The old gate reports them until the new one has them** | Chosen. The leader stores nothing, so an election only delays it. A drain waits for it. |

Counts name the terms that they cover. The new gate learns the last term that ran from the signals that fence it, and adds only
counts that reach that far. It answers no query until it has them, or the leader has given up on them after 1 to 2 s. So a gate
that merely stalls costs no discontinuity.

After a gate's crash the counters start from zero. A checkpoint at the standby would keep most of the total, but a poller must
discard that interval either way, and it would cost a message for every customer at every tick.

## Wrong guesses

`tests/sim/circuit_counters_test.cc` compares the counters with a tap on the I/O nodes' ports. It first disagreed by a few frames
with no fault at all. The tap was wrong: a broadcast is one frame, whether it leaves for two switches or reaches three I/O nodes.

## Cost

A forwarded packet costs the gate one more search for a circuit and five additions, in a flat array of 32 bytes a circuit; the host
loses four additions. These steps were timed in a loop, with and without counting, three times each on a busy machine: two million
packets, skewed over customers of 28 circuits. The table has the nanoseconds added to a packet. A whole gate was not measured.

| customers at the gate | 1 | 300 | 5,000 |
| --- | --- | --- | --- |
| first version, which read the index from the incoming circuit | 16-17 | 27-30 | 166-186 |
| with the index worked out from the circuit's place, which saves a cache miss | 16-17 | 16-19 | 69-106 |

Most of the rest should be the search, which a parked frame could avoid by carrying its circuit's index.

A packet that is forwarded by the slow path, or without being parked, adds a record of 19 or 23 bytes. A query takes a second round trip.

## Other counters

The site's totals are shown only once etcd has them, and a node's metrics start again with its process, as Prometheus expects.
Peers' counters are part of the sandbox, so a copy that was behind shows lower ones: they have a `discontinuity_id`.

One gap is known, by reading. If a standby takes over, and dies with its owner before any leader has heard of it, no signal may show
that its term ran. Its packets are then missed without a mark. No reading falls, as none was made.
