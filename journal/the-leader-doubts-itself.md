# The leader doubts itself first

Topic: operating. The leader's lateness is no node's silence, and only a term's members can make it overdue.

With only the controllers slowed, a site of 2,500 customers saw 1,711 repairs, and status advised fencing nodes that
were serving. We looked for each place where the leader's own hearing or clock stood in for a member's word, and wrote
a test in virtual time for each (`tests/controller/slow_leader_test.cc`).

| the leader | showed as | now |
| --- | --- | --- |
| timed a term from its own decision, though the term might still be in etcd or in its buffers | 9 failed moves among 30 customers, with stalls of 4 s | from when gate and owner were both sent the term, to when both last reported |
| took a term for overdue until it heard the owner | 3 repairs in 20 s of a customer that was served | a term that its gate reports open is left alone |
| counted silence while it heard nobody | advice to fence, as soon as it heard one spare node | silence counts only while some other node is heard without a break |
| took its own deafness for everyone's | advice to fence nodes that the standby heard, and the fence was accepted | reports list whom the node hears |

The leader used to excuse only stalls of over 200 ms. That threshold is gone: its listening time stands still whenever
a tick is overdue. The excuse also used to shift the time of a node's last report, by which outages are dated.

The leader could infer who hears whom from the terms and the reported silences. But the lack of a reported silence may
also mean that the node has not got the term. Eight bytes for each peer in a report say it outright.

Its own hearing remains where no member can speak: for a move's target or a new term's member that it cannot give
orders to, and for a gate whose hosts are gone.

The first drain test paused etcd with the controller, for all but 1 ms at a time. No write could succeed, so it measured
a lost quorum. It now pauses the controller alone, at the same paces.

`slow-leader.yaml` has not been run at full size. A copy with 600 customers passed both before and after.
