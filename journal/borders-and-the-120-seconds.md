# Borders and the 120 seconds

Topic: failures. Border A waits 70 s for a lost sandbox and offers 40 s, and B waits 25 and offers 85. A replacement is told whom to wait for, and since when.

## The problem

With direct peering, a sandbox offers its reflectors 110 s, and that is all. Behind a border two times add up: the border may die just
before it would have withdrawn a dead sandbox, and its peers then keep those routes for as long as it offered. One split of 110 s
cannot cover both a slow replacement and a blackout.

## The split

| patience and offer, s | |
| --- | --- |
| 85 and 30 at both | The first attempt. A blackout of 30 s loses every route. |
| 55 and 55 at both | Not run. It fails both a 60 s blackout and a 60 s replacement. |
| A 80 and 30; B 25 and 85 | The design. In the simulator's `restart`, where a site is off for up to 30 s, A's reflector lost routes in 9 seeds of 201. |
| **A 70 and 40; B 25 and 85** | None in 240, those seeds included. |

An outage of 30 s needs about 37: the last keepalive may be 2.25 s old, a peer's hold timer may fire a quarter early, and the site must elect a leader.
B withdraws and announces again after a recovery of over 25 s, and A's reflector loses the routes after a blackout of over 40 s.
A far PE that has both borders' routes loses none in either case.

## When has a restarted border got everything back?

| | |
| --- | --- |
| Gather clients for 10 s | The first attempt. A sandbox that starts later has its routes withdrawn, where direct peering gives it 75 s. |
| Always wait for 75 s | Routes that were withdrawn meanwhile stay for that long after every restart. |
| **The leader lists the customers** | No timer. A copy that is behind uses its own list of clients instead. |

The list has each customer's outage too. The design had a replacement send End-of-RIB within 80 s of its own fault. But a sandbox that died 60 s
before that would then be held for 140 s. So the fault is dated from the oldest client that the last owner may still have been waiting for.

## Three holes, found by reading

Each has a test in `tests/border/losses_test.cc` that fails without its fix.

- **A deadlock.** A restarted sandbox defers its routes until its reflectors have sent their tables, and a restarted border ends its table
  only after its clients'. A sandbox now does not wait for a border that has set the R bit, as RFC 4724 says.
- **A live border hid a dead reflector.** A sandbox filters a silent PE's routes after 112 s unless its reflector has been heard since.
  A border is always heard. It now tells its clients, by one special membership, while it passes on stale routes.
- **A lost reflector outvoted the other's withdrawals.** A sandbox drops the first's stale routes when the second is in step. A border now does
  so for each RD that both carry.

## Partitions

Sessions between sandboxes and borders cross the core circuit, so a partition inside a site does to them what it does to direct peering: nothing.
A sandbox that is cut off from the core is withdrawn at 70 s, against 110 s.

## What is still weaker than direct peering

- If each border has only one reflector, a lost reflector's routes stay for up to 115 s though the other has withdrawn them.
- A replaced B offers 30 s until its sessions are next reset, as a replaced sandbox does. That is one session, but it carries every customer.
- One customer whose routers stay away after a blackout delays End-of-RIB for all, to 75 s. No route is lost by that, but dead ones stay longer.
- If a far sandbox restarts and all reflectors are lost before its End-of-RIB, its old routes can stay for 115 s from the reflectors' loss.

## The simulator

`scripts/simulate --backbone borders` plays the same ordeals with the same verdicts, and the operator moves the borders too. The lab sees
the sessions between sandboxes and borders on the core circuit, so their resets count, and staleness runs from the sandbox's last message.

| | seeds | failed |
| --- | --- | --- |
| drawn ordeals, with hosts forwarding | 1,218 | 0 |
| the same, with gates forwarding | 1,498 | 0 |
| `restart`, `blackout`, `routers_away`, `two_blackouts` | 460 | 0 |
| faults that never end, hard drains, and the API's claims | 309 | 0 |

Blackouts at first showed routes that were stale for up to 172 s. That was the lab's mistake: it looked for stale routes just before its own
restart timer flushed them, and not again until the next packet.
