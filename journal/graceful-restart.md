# Graceful restart with a deadline

Topic: failures. We keep the deadline for stale routes ourselves, as peers will not.

## The problem

When a sandbox cannot resume TCP, its peers must keep its routes until a replacement has spoken, and must not keep them
for over 120 s. Graceful restart promises neither. These were measured before building, with BIRD 2.0.12, FRR 8.4.4,
GoBGP 3.10.0 and OpenBGPD 7.7 as reflectors, one run each:

- A crash is silence, and at the hold timer only GoBGP keeps routes under plain RFC 4724. FRR needs the N bit, BIRD
  needs long-lived restart, and OpenBGPD never keeps them.
- The peer's timers add up: hold time, then restart time, then long-lived time.
- After a reconnect BIRD waits for End-of-RIB with no timer at all, and FRR for 360 s.
- A clear F bit flushes at once, except in GoBGP.

Everything below is argued from those facts and tested against scripted peers in virtual time
(`tests/bgp/restart_test.cc`). No option was raced against another on real daemons.

## What is offered

The N bit, and 2 s of long-lived time: enough to change BIRD's mind, and too short for its re-advertising of stale
routes to matter. The three times add up to 110 s. The other 10 are margin, as OpenBGPD's withdrawals were seen 5 to 7 s
late.

A replacement offers only what remains of the 110 s. But an OPEN cannot be amended, so a session that then lives for a
year has that short offer for a year.

| option | verdict |
| --- | --- |
| Always offer the whole time | A second crash just after reconnecting keeps dead routes for nearly twice as long. |
| Offer what remains, however little | Safe, but after an outage of 105 s the next crash has no protection at all. |
| Reopen the session with the whole time once recovered | A reset that the customer sees, for nothing that it needs today. |
| Offer what remains if that is 30 s or more; otherwise clear the F bits and offer the whole time | Chosen. The old routes go up to 30 s early, and no session has less than 30 s. |

**What this does not cover.** The peer's timers start again at a second fault. Say a replacement connects 5 s after the
crash, is still waiting for a table at 60 s, and dies with nothing left to replace it. A peer that does not flush on a
second restart (GoBGP in our trial, and any that follows RFC 8538) keeps the first owner's routes until about 165 s.
Closing that needs offer plus time to End-of-RIB to fit in 120 s, which leaves too little for either. If there is
another replacement, it keeps the first deadline: from its copy, or from the outage that it is told.

We looked again for a way round. Reopening the session every so often with a shorter offer makes the peer wait for the
whole table once more. A short offer for life (20 s) is less than GoBGP took to let a replacement in. It stayed open
until [a later entry](second-loss.md), which also changes the times given here.

## Holes in the deadline

A run on a starved machine held stale routes for 134 s. Its logs were gone, so these were found by reading, and we do
not know which it was. The first three have a test in `tests/bgp/restart_test.cc`.

| hole | now |
| --- | --- |
| The forced End-of-RIB was queued with other BGP work, which waits its turn, and waits for a shadow that has fallen behind | it is a timer |
| A replacement that started after 80 s cleared the F bits and began a new 110 s, but GoBGP ignores the F bits | the first deadline holds, and pacing goes on after it |
| A session that was reset with no crash had no deadline at all, and BIRD waits for ever | 100 s, for reflectors |
| An End-of-RIB counted as told when written, though the connection could be lost with it | the deadline stands until it is acknowledged |
| With a hold time of 90 s, a reflector's last message could be 22 s older than the crash | reflectors get a keepalive every 5 s at least |

End-of-RIB still queues behind TCP's send buffer, 64 kB at most. Nothing in BGP overtakes that, and a reset would start
the peer's timers again.

## When to speak

RFC 4724 has a single condition: wait for every peer's End-of-RIB, then advertise and send your own. One dead customer
router would then silence the whole customer for 100 s. So we have two.

1. **Advertise** when the peers that came back have sent their tables. One that is away is waited for 5 s. Advertising
   early is harmless but for a route that may change again. It begins at the latest half way to the deadline, to leave
   time for sending.
2. **End-of-RIB** when every customer router has sent its table, all of it has been sent on, and (toward customer
   routers) one reflector has sent its own. This is the message that deletes routes, so it waits until 100 s, and is
   forced at 110 s.

The RFC says not to wait for a peer without graceful restart, as it sends no End-of-RIB. That would withdraw its routes
from the backbone moments before it sent them again. We take 5 s without an UPDATE as its End-of-RIB. A router that
pauses longer than that in mid-table has the rest withdrawn until it goes on.

A helper flushes a peer that returns with its F bit clear. After our own restart that rule is wrong: the peer has not
restarted, and has no reason to set the bit. Those routes are kept as *inherited* until End-of-RIB or the deadline.

Each of these was taken out in turn, and a test failed each time: deferring, waiting for every table, sending all before
End-of-RIB, ignoring the F bit, and shortening the offer.

## What it costs

Deferring means that the table leaves by a walk in prefix order, not in the order that it came, so routes with equal
attributes are no longer neighbours. `speaker_bench` shows the worst case, 900,000 routes whose 150,000 attribute sets
are scattered evenly. CPU seconds for speaker, TCP and table, the way in included; one run, on a busy machine:

| | UPDATEs to each peer | to 1 peer | to 28 |
| --- | --- | --- | --- |
| passed on as it arrives | 149,983 | 0.59 | 1.37 |
| sent when it is all in | 900,002 | 0.90 | 7.13 |

Walking by attribute set would pack them, at the price of an index from sets to prefixes. That was [built
later](first-feed.md).

## Getting the session back

A replacement connects at once and retries every 0.5 s at most, because GoBGP refused for 14 s while it thought the old
connection alive. We answer that old connection's next keepalive with a reset, which should cut the wait short.

Both ends often connect together. RFC 4271 requires a collision to be settled only when both connections have had an
OPEN. By then the peer may hold the loser Established, and count a reset. We settle it at the first OPEN. Two speakers
were started 0 to 10 ms apart on 300 seeds, half of them with 10% loss. With the RFC's minimum, 1 run (a lossy one) did
not end with one session that had never been reset; with ours, none. That is a smaller gain than we had expected.
