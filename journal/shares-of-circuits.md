# Each circuit's share of the control plane

Topic: operating. Each circuit is guaranteed a part of the control rate, and borrows the rest; neighbours have a dynamic threshold.

The gate had one token bucket for all of a customer's control frames, the core's included. A layer-2 loop at one office
emptied it, and the customer's other offices and its reflectors lost their keepalives. The neighbour table was one pool
of 4,096 too: solicitations from 4,200 addresses on one circuit left no room for a new host on another. Reading the code
found two more buckets of the kind, for senders that the config does not name and for requests to resolve a neighbour.

## Rates

| option | verdict |
| --- | --- |
| The whole limit for each circuit | A customer with 1,024 circuits could send a host 1,024 times its limit. |
| An equal part each | One busy circuit of forty would get a fortieth, while the rest went unused. |
| Fair queueing | Exact, but control frames would have to wait in queues, and they must not. |
| **An equal part guaranteed, and the rest borrowed** (a hierarchical token bucket) | Two words of state a circuit, and the total stays at the limit. |

These were argued, not raced. A frame that passes on its circuit's own share is charged to the common bucket as well,
and that keeps the total exact: with a limit of 500 a second and another circuit sending 100, the test's flooder gets
400. The core circuit has a whole limit to itself.

The gate also polices broadcasts apart from unicast, as a switch's storm control does. With one bucket for each circuit
a storm would still have cost that circuit its own BGP and BFD, and would have sent the host 100,000 frames a second, of
which the sandbox can use 1,000. Now the host gets 5,000.

## Neighbours

An entry cannot be taken back as a token can, so a circuit must not borrow all that is free. It may hold as many entries
as the pool has left, which is the dynamic threshold of shared-buffer switches. With a pool of 8,192, a lone circuit
still gets 4,096, a second storm 2,048, and so on; 16 are always granted.

The 512 kB in which packets wait for a neighbour are shared by the same rule, so that a scan of one subnet does not cost
another its first packets.
