# How a sandbox's table reaches its gates

Topic: packets. The owner sends the keys that changed, with their present values, as records of the fabric; it holds its segments until the gate has applied them; and tables are known by journal positions, so a move of hosts needs no whole table.

## The problem

A gate forwards by a copy of the sandbox's table. That copy must never be behind what the peers have heard, must be at the standby and at a next gate
before they need it, and must last through every change of hosts. A site has 2,500 customers, most of them idle, a few with 1.4 million routes,
and on the smallest machines a node sends 9,000 datagrams a second.

The figures below are from a machine that was shared with several builds (load about 130 on 32 cores), so CPU times mean more than wall times.
Options without figures were argued, not built.

## What to send

| option | |
| --- | --- |
| A cursor in the change log that BGP peers read | The first plan, and wrong. That log has only changes of the *offered* path, so it misses a second equal-cost path, and a new next hop with the same attributes. It is also part of the replicated state, so a slow gate would make owner and shadow differ. |
| Compare with a copy of what was sent | A second table on the host, for each gate. |
| **A log of keys, outside the state** | 24 bytes for each change that is unsent or under a second old, and nothing when idle. Values are read when they are sent. |

Since values are read late, a table is a mixture: it has every change up to one position (`complete`), and some up to a later one (`newest`). The gate keeps both.

A route names a next-hop group. To free a group when its last route goes, the publisher would have to know each route's old group, which is a copy of the table again.
So ids are a cache of 1,024 that is emptied when full, and the gate counts references. A table with a label for each prefix then sends a group with every route, and needs no more memory on the host.

Neighbours and PEs need no marks of use from the gate. The sandbox never learned those from data packets: it asks for every neighbour on a timer, and probes every PE in its table.

The first version logged every change to a route of another PE, since its targets decide whether packets from the backbone may take it. That sent each such route
twice, once for each reflector. Entries are now compared, once for all the prefixes of an UPDATE.

## The transport

| option | |
| --- | --- |
| A TLS stream for each pair | Reliable for nothing. But each change costs a write and an ACK beside the fabric's datagrams. Segments wait for the table, so one lost packet would stop the keepalives of all customers of the pair for TCP's 200 ms, doubling. A full table would need a second stream. |
| **Records of the fabric** | They are sealed, and ride in bundles that flow anyway. The price is 100 lines for a window and retransmission. |

Each customer has its own sequence, so a loss holds up no other. The window is 32 chunks for a customer and 64 for a link, and a customer with nothing on its way may always send.
The gate queues large chunks and applies them in turns of 0.4 ms; applied on arrival, one window of 10,000 routes would stop its packets for several milliseconds.
A standby gets the changes of all customers together, every 10 ms. A keepalive costs no chunk at either node.

## Who holds the segments

The design had the gate hold a segment until its table had reached that position. But most positions change no entry, so the gate would need word of each, and memory that a host could fill.
The owner holds segments for its shadow anyway, and now waits for the gate's acknowledgement at the same time. It stops routing while 4,096 changes are unsent, so a slow gate closes the peers'
TCP windows and does not fall behind. If the table is a second late all the same, the owner tells the gate to stop using it, and sends its segments once *that* is acknowledged.

## Changes of owner and gate

Followers keep the same log, with the journal position of each part. A new owner asks where the table stands. If both positions are in its own history, it sends the keys since then.
Otherwise the table has a change that this copy never had, and a whole one is swapped in. That takes a change that reached the gate and not the shadow.

A standby's table is at the last change, and the high-water mark at the last keepalive, so the mark would never be reached. Telling the standby of every batch would cost a chunk for each keepalive.
The owner tells it only when the gate may be about to change: when it stops at a marker, or doubts the gate. In the simulator no packet then goes through a host, in a failover or in a move.

A replacement overlays the gate's table, and the standby's if that is as recent. A third I/O node cannot get the last routes, as no host has them. A test found this by accident:
its filter made the replacement's link look lossy, the leader moved the gate twice in two seconds, and forwarding stopped. A gate that has such routes now stays until the replacement
has recovered, unless it is stopping or has lost a switch. A drain of that node waits as long.

## What it costs

| | `forwarding: host` | `gate` |
| --- | --- | --- |
| `drain-150`, bytes a route, with the I/O nodes' | about 250, in earlier runs | 187, in a run that was cut short after its drain |
| 1.4 million routes (17% IPv6), bytes a route before any reserve is made | 144 | 175 |
| the same, first convergence with everything on four busy cores | 19.5 s | 23.3 and 25.2 s |
| the same, a move of its gate | no table | 1.3 s of loading, and no packet lost |

In that convergence the publisher took about 1.5 s of the owner's CPU, two thirds of it in cache misses as it looked keys up. That was before it prefetched, and before it compared entries; neither gain has been measured by itself.
A gate took about 0.8 µs a route. So on a machine as busy as that, a whole table of that size does not arrive within the second that the old one may forward, and the sandbox forwards for the rest.
Nothing has been measured on one-core machines yet.

## Tests

`tests/sim/table_stream_test.cc`, `LostHostsOfAGatesTable` in `tests/sim/lost_hosts_test.cc`, `tests/host/fib_history_test.cc`, and the fuzzer `tests/fib/stream_fuzz.cc`.
Seven mechanisms were switched off to see the tests fail, and two did not. Under churn a standby's table is at the mark anyway, and one packet to a route that the old table lacked
was taken for the sandbox's having taken over. Both tests were made stricter.
