# Incidents are recorded, not worked out

Topic: operating. The leader records each harm to a customer when it learns of it, and stores incidents and events before it shows them.

## The problem

Incidents were [computed from the events](session-history.md#incidents) for each request, so that there would be no second record to get wrong. But events are forgotten at different rates, some harms
make none, and `recovered` comes at the wrong end of an outage. Five bugs followed: [OP5](bugs/incidents-lack-waiting-customers.md), [OP10](bugs/incidents-forget.md), [OP11](bugs/incidents-misstate-outages.md),
[RC2](bugs/incidents.md) and [WB5](bugs/incidents-lack-lost-shadows.md).

## Incidents

These were argued, not timed.

| option | verdict |
| --- | --- |
| more kinds of event, and the same computation | One night's patch makes more than the 20,000 that are kept, so incidents would still shrink and vanish. |
| a new kind of key in etcd | A controller of the last release refuses to lead if it finds a key that it does not know. It would take a new format. |
| **a record for each incident, in a segment of the events** | chosen: the last release reads it as a segment with no events |

An incident's start is fixed when its first customer is added. It then only gains facts. All that befalls a customer while it is down belongs to the incident in which it went down.
A loss has a key made of the customer, the epoch and the member, so that a new leader which finds the same dead shadow opens no second incident. The events of a leader that recorded no incidents are replayed once, so an upgrade forgets none.

## Events

The site's own events are written with each transaction, where it was once a second. Those of sessions are numbered only when a transaction leaves, and go with it. The leader makes one
every 200 ms anyway, so peers cause no transaction however they flap. The last 8,192 are stored, apart from the site's own.

## Cost

- A transaction that has an event also rewrites one segment of up to 64.
- An incident is rewritten whole. Unless somebody reads it, the next write waits 200 µs for each of its customers, and a leader that crashes loses what it had not shown of that time.
- Up to 128 more keys for sessions, and about ten for incidents.
- A session's event is listed up to 200 ms later.

None of this was timed.
