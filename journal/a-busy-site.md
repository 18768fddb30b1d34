# A site that made itself busier

## The problem

A quarter of a site passed on 25 one-core VMs. The whole site, on 84, never reached time 0. With no traffic at all, four minutes after the
start, about 2,200 of 2,500 customers were unprotected and the leader had no idle time. Its log had 9,375 repairs, and 7,840 changes of a node
between "up" and "silent". Nothing had failed.

## The loops

Each answer to silence added to the load that had caused it.

| seen | the loop | now |
| --- | --- | --- |
| Terms that had not started after 3 s were repaired, and lost their shadows | All 2,500 were started as fast as they were stored | 96 start at a time |
| One gate started 1,142 terms, another 240 | The leader placed customers on whichever nodes it happened to hear | It waits while over a quarter have just fallen silent |
| That gate accepted 70,832 connections | Each peer that doubted it probed it ten times a second | One probe a second while in doubt; ten once it is down |
| Each controller accepted 15,000 | Nodes reopened their streams after 400 ms without the leader, and each costs a TLS handshake | Patience doubles, up to four times |
| The leader's `perchd` took 48% of a core | It replanned every customer of every silent node 20 times a second | 600 customers a tick, in turns |
| An idle gate sent 4,000 to 7,000 packets/s | A heartbeat every 10 ms on each link, whatever a datagram costs | Three lingers apart, if that is longer |

With all six, a linger of 6 ms for 4, and [cheaper journals](what-a-site-costs.md), the same machines started with no repair. Sessions were up in 6.7 s, and
tables whole in 97. They were changed together, so we do not know which would have been enough.

## What each costs

A host that dies while it is often in doubt is proven gone up to 400 ms later; its shadow stands in as before. A node that has just
met a slow leader takes up to 6 s, not 1.5, to give up a dead stream. At a linger of 8 ms a stand-in comes after 72 ms, not 30.

## Wrong guesses

- **That a cold start needed no pacing.** On one large machine it does not: 75,000 sessions were up in 2.6 to 5.4 s.
- **That a datagram was the cost on these VMs, and then that bytes were.** Both are. An idle gate was 40% busy with 3,000 small packets a second, and a loaded one was full
  with 2,000 large ones.
- **That waiting customers could keep their places in line.** Those that wait for a fence filled all 96, and nobody new was placed.

## Not tried

Choosing a customer's gate by its switch. A gate would then talk to three of the lab's machines and not to nineteen.
