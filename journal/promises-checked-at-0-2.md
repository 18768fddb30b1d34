# A record of clients, checked against the promises of 0.2.0

Topic: runs. An independent check of 9a66ff08 under faults and load lost no acknowledged write and misdelivered no packet. It found four bugs, and left many promises untried.

Nine runs took 28 minutes in all, on three cores, with borders and tables in the kernel. They had 305 faults, 837 moves, 5,249 writes of config and 11.7 million packets.
The faults were kills, pauses, cuts, refusing firewalls, slow links, fences and faults of etcd alone. No planned step or single fault reset a session.

| outcome | |
| --- | --- |
| new bugs | [PC1](bugs/path-to-a-borders-reflector-is-not-watched.md), [PC2](bugs/lower-core-mtu-empties-the-collector.md), [PC3](bugs/follower-misses-a-session-after-a-leaders-death.md) and [PC4](bugs/stall-resets-every-session-to-a-border.md) |
| known ones that were seen again | events of a change that was never stored; a wrong cause for a failover; no owner after the loss of gate and owner; a gate that stops with neither hosts nor leader |
| not traced | routes that went back in time; `epoch: 0` for running customers just after 2 of 10 restores; packets out of order under XDP with no move, perhaps by the test's own queues |
| not tried | more than a third of the 186 promises |

The record was made before the fixes that followed 0.2.0. Other tests shared the cores of six runs, so those say nothing of how fast routes spread.
The checks that were new in it have not been shown to fail on a falsified record.

A separate test cut the power of one to three controllers 50 times, by shutting their file systems down. None of 2,740 acknowledged writes was lost.
