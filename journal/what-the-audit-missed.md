# What the audit missed

Topic: testing. The audit tours named episodes, excuses only a failover of a protected customer, and was proved on the old product.

**Problem.** Two clean hours of [the audit](../tests/audit/README.md) found none of twelve broken promises. Some needed a fault
that it never made. Others it would have excused, or had no check for:

| fault in Perch | why the audit passed it |
| --- | --- |
| Controllers that never elect a leader after a cut link | Its links were cut for 20 s at most, never singly between controllers. No check asked that a majority take changes. |
| Revisions that go back after a sole survivor | That fault was left out, as it may lose writes and so failed `linearizable`. |
| Routes stale for over 120 s after a blackout | A route's age ran from Perch's last message to that peer, so a replacement's keepalives made it young again. |
| A flush under an old leader | Any fault of an I/O node excused withdrawals. |
| 829 ms lost in a gate's move | A cut between any two nodes that might carry the packets was excused, even between the old and the new gate. |
| Two owners behind a firewall that rejects | Its firewalls only dropped. |

## Decisions

| question | chosen | instead of (argued, not tried, unless it says so) |
| --- | --- | --- |
| How to cover every fault in ten minutes? | Tours of named episodes, with fixed aims and lengths. A tour fails if an episode struck nobody. | More kinds in the random draw. They are there too, but 8 minutes of it (seed 2) drew no old disk, no dead pair of hosts and one rejecting firewall. |
| How to play a cut that heals while a crash lasts? | Each step of an episode has its own start and length, in a thread | Faults that begin in turn and heal together, as before |
| How to judge a sole survivor that has lost writes? | All clients but one hold back their writes while the disk ages. That one's revisions are checked, and its values never read. | An excuse in each of six checks for writes in that window |
| What is one failure? | Among the customer's machines: one link, or one node that is down or cut off from all the others | The name of the fault. A random partition often hits just one member, and two faults can hit the same one. |
| When was a customer protected? | By the API's last word before the fault, unless its gate had since waited 40 ms for a core | Looks after the fault too, which with no controllers say only what the fault did |
| How to hold a gate to 100 ms on a busy machine? | Count from when the last machine had made the fault, and add the time that members waited for a core | A limit of 1 s, which the old product's 908 ms would pass |
| How old is a route? | From Perch's last message on the latest session that announced it | From the fault, which needs a rule for each kind |

## Wrong guesses

- **That a new episode and a new check were enough.** The old product flushed its routes under an old leader, and the audit
  still passed it. A fault stayed in force for a hold time after the site was well, and so joined the next one, 7 s later, as a
  double failure. Faults now add up only if the site was not well between them. In the brief tour, that cut the time in
  which a reset was excused from 18% to 13%. Only the run on the old product showed this.
- **That a site which hides a lost uplink is called healthy throughout.** The old product said `degraded` in 21 of 53 looks, and so
  the first check passed. Now a second of health is a violation.
- **That any total loss tests the 120 s.** The first long tour restarted the forwarders before its blackout, and no dead
  route outlived 30 s, as a replacement offers no more. The blackout now comes first.
- **That the recorder would outlast a site with no leader.** It gave up after 300 s and left nothing to judge.
