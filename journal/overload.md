# Hosts that are too slow or too full

Topic: failures. Hosts that stall together set off no failover, and a full host takes in no new table.

## Stalls that set off failovers

Overload must not set off a chain of failovers, and we believed that it could not: a gate promotes only a shadow that it
hears. To check, `tests/scenarios/files/stalls.yaml` pauses all four hosts at once, three times for 0.25 s and three
times for 0.7 s. The short pauses cost nothing. The long ones promoted 18 shadows for 9 customers, because hosts wake in
any order, and a shadow that was heard a millisecond before its owner won. No session was reset, but each promotion
needs a fresh copy, which is more load.

| option | verdict |
| --- | --- |
| A longer wait before every promotion | Argued only. BFD at 3 x 300 ms leaves no room. |
| Promote only a shadow that has been heard for 400 ms | Argued only. One that stalls often would never replace a dead owner. |
| Give the owner the time for which both were silent, 400 ms in all, unless it is proven gone | Chosen. The same run promoted none. |

One run each. The price is a later promotion when an owner loses power just as its shadow stalls; packets go to the
stand-in meanwhile.

## A shadow that crawls

An owner paused its long work for any follower that was 48 batches behind and had answered within 250 ms. So one that
applied five batches a second held its owner to that for ever. This was found by reading. The owner now goes on once the
follower is 2 s behind (`tests/host/feed_test.cc`).

## No room

After a crash only a sandbox can withdraw stale routes, so the controller starts one even on a full host. It then took
in its whole table, and nothing but the kernel would have stopped it, along with every other customer there.

| option (all argued) | verdict |
| --- | --- |
| The controller lowers the customer's `memory_mb` | It would be a revision of config that nobody made, and it guesses the table's size. |
| A full host closes any session that grows | A resident's churn would reset it for a newcomer's sake. |
| A full host closes only sessions that are still sending their first table | Chosen. The host's state is an input in the journal, so the shadow replays the same decision. |

`tests/scenarios/files/no-room.yaml` leaves 4 million routes to one host of 160 MB. Our first version went by the
sandboxes' own count of their memory, and stopped at 88%. The process then peaked at 179 MB: the count leaves out logs,
caches and the allocator. It now asks the kernel, and peaked at 145 MB. The controller had moved only shadows off a
crowded host, so it now also moves owners whose sessions are down. That too went by the count at first, and left one
customer for good on a host that the controller thought roomy and that thought itself full. A host now says so in its
reports.

A refused session is tried again after a minute, even if its sandbox has moved meanwhile. In the last run one customer
needed two tries, so all was back only 131 s after the crash; stale routes were gone in 12 s.

Not covered: sessions that have sent their tables can still grow to their customers' own limits, and a shadow grows with
its owner. Only the controller's moves relieve a host of those.

## A handover on the heels of a stand-in

`drain-150.yaml`, on a machine that gave it 40% of the CPU it asked for, lost 26,447 packets with one seed of three. A
gate had let a shadow stand in for a stalled owner, the owner came back, and the gate began a handover a fixed time
later. The shadow was starved too, and had yet to forward what it had been sent. By the time it did the term had
changed, and the gate refused its frames.

A longer wait would only have moved the line. The gate now changes no term until the stand-in has echoed a timestamp
from after the last frame that it was sent, or is down (`tests/ownership/gate_fsm_test.cc`). The simulator could not have
found this: it has no CPU time.
