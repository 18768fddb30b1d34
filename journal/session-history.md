# The history of sessions, and events that outlive a leader

Topic: operating. Each sandbox keeps the history of its own sessions as journalled state, and tells the leader a short digest of it again whenever either changes.

How events are stored, and incidents found, [has since changed](recorded-incidents.md).

## The problem

An engineer who tried Perch with BIRD flapped a session three times, and found a count and the last error: no time, no event, no log line. After `perch patch`,
`perch events` was empty, since a patch restarts the leader last and events lived in its memory. The page showed ten events, so after a crash it could not say who had been hit.

Three things make this harder than a log. Peers choose how many changes there are. A cold start changes 75,000 sessions at once. And every process that could keep them is restarted each night.

## Where the history lives

These were argued, not timed.

| option | for | against |
| --- | --- | --- |
| hosts' logs alone | free | A customer that has moved five times has its past on five hosts. |
| the leader, and etcd | one place | A customer's router would decide how much etcd writes. |
| **the sandbox, as journalled state** | It moves, and the shadow derives it by replay, so nothing new is sent. | It is lost with both copies. An entry takes 56 bytes, so 1.7 kB for 30 sessions that came up once. |

One ring for the whole sandbox was the first thought. A peer that flaps every 5 s would empty it of everybody else's past within the hour, so each peer has its own 20 entries.
Failed attempts were the other flood: a wrong AS number fails every 5 s for ever, and a wrong password with every segment. Only a failure that differs from the last is recorded, and it takes that one's place.

## How the leader hears

The first version sent each change once, through three token buckets for each host: one for ups, one for downs, and one for a count of what the others had left out. A cold start of 30,000 sessions
on two hosts made 116 events and a count of the rest. That was cheap, but it had three faults. A flapping customer used up its host's bucket and hid the others. A change that was in a lost report, or on a crashed host,
never arrived. And a new leader knew nothing.

Now the sandbox keeps a **digest**: its last 16 groups of sessions that changed alike, each with an id that is the same in every copy. The owner reports the groups that have changed, at most once a second, and all of them to a new leader
or when it has just become the owner. The leader keeps 32 for each customer and ignores ids that it has. So:

- A cold start of 80,000 sessions of 2,500 customers made exactly 2,500 events, with none left out.
- A customer costs the leader one short message a second at most, and pushes out only its own events.
- Nothing is queued or acknowledged, and etcd is not written to. This is how the leader learns everything else from its nodes.

At first a change joined any recent group of its kind. In a trial with BIRD and FRR, one router's return joined another's of 8 s before, and so was listed before its own fall. A change now joins only a group
that follows the one with its session's last change. Comparing with that change itself would be simpler, but 100 routers that restart one after another would then make 100 groups, and not two.

A group that a leader has been told of before is marked so. `perch events --follow` then does not print the sessions' whole past again after each election.

## Who caused it

A NOTIFICATION says who sent it, not whose fault it was. "Received: hold timer expired" is Perch's doing after a slow failover, and the circuit's at any other time. So the history notes when the sandbox last resumed,
restarted, changed gate or was held for a handover. A peer that gives up within 3 s of that is put down to Perch. That errs against Perch: a router that is switched off in those seconds is blamed on the move.
Silence at any other time is put down to the `path`, as a sandbox cannot tell a cut circuit from a router that hangs.

## The leader's own events

| option | why not |
| --- | --- |
| copy them to the followers' memory | It needs a protocol for catching up, and a loss of power takes them all. |
| a key in etcd for each | A new leader would read 20,000 more keys before it leads. |
| a key for each customer | It would read and decode some 32 events for each of 5,000 customers. |
| **segments of 64, compressed, written once a second** | chosen: 313 keys at most, and no write in a quiet site |

A leader that resigns writes first, so a patch loses nothing. One that crashes loses its last second. Its successor then gives those numbers out again, which is why a follower of events passes `generation`.

## Incidents

"What just happened, and to whom?" is not answered by a list: one host's crash makes three events for each of its customers. `/v1/incidents` joins the signs of trouble that lie within 15 s of each other,
and gives each customer's worst effect. It is computed from the events for each request, so there is no second record to keep or to get wrong. Two unrelated faults at the same time are one incident with two causes.

Sessions lost on their paths were such signs at first. But among 75,000 circuits some router is always losing power, which would chain all incidents into one and make one of every drained node's reboot.
They now only join an incident in which a path failed, or which their customer felt anyway. The page also showed a promotion as an outage, since the leader may log both for one fault.
