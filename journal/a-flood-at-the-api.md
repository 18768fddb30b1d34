# A flood at the API

Topic: operating. Bounding handshakes did not end the collapse. A token over its limit must be refused before the leader is asked.

[Bounded queries](bounded-queries.md) left a collapse: on a busy machine a customer's flood of queries was followed by
hundreds of resets. In the logs, the I/O nodes fall silent first, to their hosts as well as to the leader, and the
repairs come after the failovers. So the controllers' threads had taken the cores that all the nodes shared.

## Making it happen

Three customers send 300 queries a second each for 20 s, from 900 clients that wait 500 ms for a connection, while two
of six hosts are drained. The three controllers, their etcd members and a busy loop share one core (`taskset`). The
admin has the same address as the flood. The machine had other work, which varied from run to run.

| | runs | queries that failed, of 18,000 | config changes acknowledged, of about 54 | the drain |
| --- | --- | --- | --- | --- |
| before | 1 | 17,030 | 13 | never accepted |
| handshakes wait on their threads, for a quarter of a core; 12 forwarded for a token | 2 | 17,390 and 17,710 | 41 and 20 | never accepted |
| they wait as bare sockets, for a tenth of a core | 2 | 17,648 and 17,851 | 57 and 38 | not acknowledged; the leader lost the lead |
| and a token that was rate-limited gets four requests at once | 2 | 369 and 98 | 54 and 54 | 4.9 and 9.3 s |

## What we learned

We had blamed the handshakes alone, and bounded them first. That changed little. A thread for each waiting handshake was
itself a large part of the cost, so a connection now gets its thread with its turn. Even then the leader's own thread
took 728 ms over a step that needed 11 ms of CPU, among some 330 threads in each controller. Each request held a thread
until the leader had judged it, the waiting threads slowed the leader, and so more of them waited.

A refusal on the connection's own thread ends that loop: the client's connection is free for its next request, so it
opens no other. The API server does not know the limits, and need not. It remembers whom the leader has refused.

Two other faults were on the way. A follower opened a connection to the leader for every request in progress. And 256
reads that waited for the leader could not be closed to make way, so nobody else was accepted.

## Not chosen

- **A low priority for the API's threads.** They share locks with the leader's thread, and the admin would starve with them.
- **Session resumption.** It saves the signature but not the key exchange or the thread, and it bypasses revocation.

Neither was built or measured.

## Wrong guesses, and what is left

The lab's `slow` step seemed the way to starve the controllers. It stops and continues every thread, and the kernel's
cost for that was most of the controllers' CPU time, so it says nothing about what a flood costs.

A client behind the flood's address shares its turns for a handshake. A stranger who sends a new false token with each
request is never rate-limited, and is bounded only by the 256 connections.
