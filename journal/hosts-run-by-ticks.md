# Hosts run by ticks

Topic: routes. Small segments wait for a tick that all of a host's customers share, and a shadow acknowledges batches before it replays them.

## The problem

Hosts forward nothing, and took over 10 cores of `full-site`. A keepalive cost 57 µs and a route change 590. Each woke several processes and ran a long path with cold caches, at the owner and again at the shadow.

## The design

[The host's page](../src/host/README.md#ticks) has the rules, and `spec/replay.pml` the model of rule 5 at the shadow.

**The queue is in front of the journal.** A segment could have been applied on arrival, with only the batch left open until the tick. But the gate's table and every copy go by positions in the journal,
so each would have had to close that batch. A queued segment is no part of the sandbox, and nothing else needs to know of it. It has passed the policers, which bound the queue.

**A shadow's acknowledgement is one message, as before.** An acknowledgement of all that arrives would let the backlog of 80 shadows grow to their windows, 80 ms of cost each. So beyond its host's budget a shadow
replays first, and the owner need not tell the two cases apart.
