# The 120 s through a second loss, and the other exceptions

Topic: failures. A replacement offers 30 s and sends End-of-RIB by 80 s, so that its own loss cannot break the 120 s. Also stale routes under a prefix limit, and FRR's restart.

[The first design](graceful-restart.md) listed cases in which a peer could keep dead routes for over 120 s. The promise
has no such cases. This entry goes through them, and ends with two faults of graceful restart as a helper.

## A replacement that is lost too

A peer that follows RFC 8538, and GoBGP in any case, keeps stale routes through a second restart and starts its timers
again. So while a peer has not had End-of-RIB, the replacement's death at time *t* leaves the first owner's routes there
until *t* plus what the replacement offered. Nothing can be sent after death, and an OPEN cannot be amended. Therefore
in any design **the offer and the deadline for End-of-RIB must add up to the promise**, and all that is left to choose
is the split. We had seen that, and wrongly concluded that it left too little for either.

| option | verdict |
| --- | --- |
| Offer what remains of 110 s, End-of-RIB by 110 s (before) | Up to 220 s. |
| Leave out the N bit, so that RFC 4724 has the peer flush at a second restart | GoBGP does not. And FRR would drop our routes at its hold timer for the life of the session. |
| Offer 20 s, End-of-RIB by 90 s | GoBGP has taken 16 s to let a replacement in. Too close. |
| A split for each peer, by its hold time | A router with a hold time of 90 s would get End-of-RIB before we had any table. |
| Offer 30 s, End-of-RIB by 80 s | Chosen. The slowest recovery measured, `crash-80-no-copy.yaml`, takes 58 s. |

The splits were argued from earlier measurements, not raced. The price: a router that is not back after 75 s loses its
routes, where it had 100 s; the paced feed has 80 s, where it had 110; and a session that a replacement opened has, for
life, a hold time of 15 s at most and 30 s for the next crash. We do not reset it to get the longer offer back, as a
customer would see that.

With real daemons, and the replacement killed 70 s after the first loss, GoBGP now lets go of the first owner's routes
at 98 to 99 s, and the other three by 82 s. In the simulator's `two_blackouts`, 22 of 200 seeds kept routes for over
120 s before, and none of 200 does now.

Three smaller holes belong to this one:

- A session that opens after 80 s has its F bits clear, which GoBGP ignores. It now begins with End-of-RIB.
- A recovery ended when End-of-RIB was written, so a crash just then was dated as a first fault. It now ends when the
  peer has acknowledged it.
- A recovery ended at 100 s with a peer still away, whose routes a second replacement would then have prolonged. It now
  lasts until that peer's own timers must have run out.

What remains is one round trip. If the replacement dies between the KEEPALIVE that opens such a late session and the
End-of-RIB that follows, a peer that ignores the F bits starts its timers again. That peer breaks RFC 4724.

## The rest of the list

| it was not promised | now |
| --- | --- |
| A hold time of 0 at a customer's router | Refused, in the config and in the peer's OPEN (RFC 4271, 6.2, allows that). With no timer nothing can tell the router of our death. |
| A hold time over 108 s there | No more than 90 s is offered, as toward reflectors. We cap and do not refuse, because 180 s is a common default and BGP takes the lower of the two anyway. |
| A peer that is not reading | We had held that a reset would only start its timers again. With an offer of 30 s that is what we want: at 85 s a TCP reset overtakes the queue. What a peer's TCP has acknowledged and its BGP has not read, no design can see. |
| OpenBGPD 7.7 as a reflector | It ignores withdrawals from any speaker, crash or no crash ([what we tried](real-daemons.md)). That is an assumption about peers, and is now listed as one. |
| A change that waits during a recovery; live routes that are dropped; no Cease for a deleted customer | None contradicts a promise: 120 s is a most, and the peers' timers keep it. |

Reading found one case that was not on the list. A shadow in step may take over late, as when it waits for a fence. It
resumed connections that the peers had long closed, and treated their resets as ordinary ones, with 100 s for End-of-RIB
from then. It now restarts each session on which it has been silent for the hold time, with deadlines from the silence.
If another session turns out to have ended too, its 80 s run from the outage that the gate reported, and the next OPEN
offers 30 s. (At first that OPEN offered 110 s, which reopened the second loss for this one case.) That outage alone
never resets a session, because it may be overstated.

## Stale routes under a prefix limit

The limit counted only routes of the present session. With the N bit stale routes outlive any number of restarts, so a
router limited to 100 put 5,000 at the far site by reconnecting 50 times.

Simply counting them would end the session of an honest router that restarts near its limit with a few other prefixes.
So when the total is over, the stale routes go first, and the session only if the fresh ones are too many. We then stop
reading from that peer while its flushed routes, which the table removes in slices, would still put it over.

## FRR as a reflector that restarts

Four cells of `scripts/interop` failed since we took long-lived restart out of FRR's printed config. We had done so
because FRR 8.4 froze for 50 s while tagging 20,000 of our routes as long-lived. Unknown to us, that line was also the
only source of an F bit in FRR's OPEN. Without one a sandbox must flush, so the far router saw every route go and come.

| FRR's config | runs of the restart cell that passed |
| --- | --- |
| neither line (before) | 0 of 3: five updates for one withdrawal |
| `preserve-fw-state`, the obvious cure, with or without long-lived restart | 0 of 6: FRR held the VPN routes and never selected them |
| long-lived restart | 3 of 3; but 4 of 5 when it stayed away for over 12 s |
| long-lived restart and `update-delay` | 5 of 5, when it stayed away as long |

In the run that failed, sandboxes had backed off to 5 s and came back apart. FRR sent the first its End-of-RIB before it
had the second's routes. `update-delay` makes it wait, and a new cell holds one sandbox back on purpose.

The freeze is cured at its cause. We offered 2 s of long-lived time only because BIRD keeps a silent peer's routes if it
sees the capability. A time of zero does that as well, and then no peer tags or re-advertises anything.
With no host left, FRR dropped 18,000 routes 109 s after the fault, and took 0.5 s at most to answer us meanwhile.

The whole run then failed two other rows. FRR sends every route a second time when its route-map timer runs out, 5 s
after it starts, and on a slow machine a test that counts updates saw that; the printed timer is now 1 s. And OpenBGPD
7.7 answers a route refresh for a VPN family that it has negotiated by logging "not negotiated". That was hidden while
sandboxes [kept routes that they did not import](backbone-filter.md). It is one more reason not to use it as a reflector.
