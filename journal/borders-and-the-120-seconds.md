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

## Four ways in which borders were weaker than direct peering

Each has a test in `tests/border/losses_test.cc`.

**A lost reflector outvoted the other's withdrawals for 115 s, if each border had only one.** So did another site's lost border, for 40 or 85 s.

| | |
| --- | --- |
| Let both borders peer with everything | It doubles the paths that each border and each reflector holds. |
| Let a sandbox ignore a border that passes on stale routes | It cannot tell which routes those are, so it would lose the live ones of a PE that only that border has. |
| Pair the peers by their order in the config, or by their addresses | A wrong guess flushes the routes that a blackout needs. |
| **Ask the other border** | Chosen. They have a session for that, which carries no routes (`src/border/sibling.h`). |

The other answers once all its own peers of that role are in step, and have spoken since the question. Without that last condition, a far blackout would flush whichever
border's routes timed out first. Another site's border that has merely restarted is not asked about: A may be keeping a slow sandbox's routes that B has given up.

**A replaced B offered 30 s until its sessions were next reset.** To offer 85 s at once, it would have to force End-of-RIB 25 s after the fault, which is too soon after any real blackout.
So once its recovery is over, B resets those sessions gracefully and offers 85 s. [That was rejected for sandboxes](graceful-restart.md), whose customers would see it. Here it costs each peer
one more copy of the site's routes, while A stays as it is.

**One customer that stayed away delayed every End-of-RIB to 75 s.** In a full site some router is always down, so that was the usual case. The leader's list now has each customer's targets.
A sandbox waits only for the customers whose routes it imports. Another site is told as each target becomes whole, and flushes its stale routes of that target. And the border can name
the site's imports before any sandbox has called, which removed a stage of the restart.

A reflector that is not Perch's knows only one End-of-RIB for a family, and a border that has restarted empty cannot name the routes that have died. So there, and only for routes
that died during the outage, the wait of up to 75 s remains. It could be shortened only by withdrawing the absent customer's live routes.

**A restarted far sandbox's old routes could stay for 115 s after all reflectors were lost.** A sandbox has [a rule for that](bugs/last-reflector-in-a-recovery.md), which never fired as its border was alive.
To fire it on the border's one flag would have cut off any PE that had restarted, whichever peer was lost. So a border now names the PEs whose routes it has from a lost reflector.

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
