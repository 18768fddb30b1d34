# A site that made itself busier

Topic: controllers. Six reactions to a silent node each added to the load that had silenced it. Each now backs off.

## The problem

A quarter of a site passed on 25 one-core VMs. The whole site, on 84, never converged, so its scenario could not begin.
With no traffic at all, four minutes after the start, about 2,200 of 2,500 customers were unprotected and the leader had
no idle time. Its log had 9,375 repairs, and 7,840 changes of a node between "up" and "silent". Nothing had failed.

## The loops

Each answer to silence added to the load that had caused it.

| seen | the loop | now |
| --- | --- | --- |
| The leader took terms that had not started after 3 s for broken, and replaced them, which cost them their shadows | All 2,500 customers were started as fast as they were stored | 96 start at a time |
| One gate started 1,142 terms, another 240 | The leader placed customers on whichever nodes it happened to hear | It places none while over a quarter of the nodes have just fallen silent |
| That gate accepted 70,832 connections | Each node that did not hear it connected ten times a second, to see whether it would refuse | One such probe a second while it is in doubt; ten once it counts as down |
| Each controller accepted 15,000 | Nodes reopened their connections after 400 ms without the leader, and each costs a TLS handshake | That wait doubles, up to four times as long |
| The leader's `perchd` took 48% of a core | It planned every customer of every silent node 20 times a second | It plans 600 of them each time, in turns |
| An idle gate sent 4,000 to 7,000 packets/s | Each link had a heartbeat every 10 ms, whatever a datagram costs | Heartbeats are three times `linger_us` apart, if that is longer |

With all six, `linger_us` raised from 4 to 6 ms, and [cheaper journals](what-a-site-costs.md), the same machines started
with no repair. Sessions were up in 6.7 s, and tables whole in 97. They were changed together, so we do not know which
would have been enough.

## What each costs

A host that dies while it is often in doubt is proven gone up to 400 ms later; its shadow stands in as before. A node
that has just met a slow leader takes up to 6 s, not 1.5, to give up a dead stream. At a linger of 8 ms a stand-in comes
after 72 ms, not 30.

## Wrong guesses

- **That a cold start needed no pacing.** On one large machine it does not: 75,000 sessions were up in 2.6 to 5.4 s.
- **That a datagram was the cost on these VMs, and then that bytes were.** Both are. An idle gate was 40% busy with
  3,000 small packets a second, and a loaded one was full with 2,000 large ones.
- **That waiting customers could keep their places in line.** Customers that were waiting for a fence counted among the
  96 that may be starting. They filled all the places, and nobody new was started.

## Not tried

Choosing a customer's gate by its switch. A gate would then talk to three of the lab's machines and not to nineteen.
