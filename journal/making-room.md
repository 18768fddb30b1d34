# Making room for a drain

Topic: controllers. A drain that is short of room is packed as a whole before it begins, and may move other customers aside.

## The problem

`scenarios/nearly-full.yaml` failed its first drain with some seeds. We printed the leader's picture for seed 3. Four
hosts could take 482 MB and had to take 470, so the site would be 97% full. The drain stopped with one shadow of 13 MB
to go, and 12.8, 2.8, 9.0 and 0.6 MB free. The 12.8 were on that customer's owner.

[Placement](placement.md) spreads: each table goes where there is most room. That is right while there is plenty, and it
leaves the last table nothing but crumbs.

## Options

| option | |
| --- | --- |
| Fill the fullest host first | Argued only. Every drain would queue at one target, to help the few that are short of room. |
| Fill past the plan for a while | Argued only. The 15% that is kept free is what lets tables grow. |
| When the drain is blocked, move others aside | Built. By then the room is in crumbs, and no large table can move at all. |
| **Rehearse first; if that blocks, pack the whole drain** | Built. Often no other customer need move. |
| An exact solver | Argued only. Its time has no bound, and the leader hears nobody meanwhile. |

The packer makes up to 2,000 attempts with random choices from a fixed seed, and keeps the cheapest: no shared racks,
then few bytes of other customers, shadows before owners. A copy is made before the old one is freed, so the answer is a
sequence. Its moves begin in that order and then run side by side. In any other order, a small one could take the room
that a large one waits for.

## Trials

The site of `tests/controller/making_room_test.cc`, in virtual time: five hosts, twelve tables of random sizes and
twenty small customers. Seeds 101 to 140. A cell gives the drains of 40 that finished, and in brackets the other
customers' copies that were moved in all 40.

| the four hosts would be | 90% full | 95% | 97% | 98% | 99% |
| --- | --- | --- | --- | --- | --- |
| no packing | 40 | 37 | 16 | 6 | 2 |
| pack once it is blocked | 40 | 40 (17) | 38 (124) | 35 (198) | 27 (198) |
| pack first; make room only for a copy that fits nowhere | 40 | 40 (0) | 40 (64) | 38 (119) | 37 (192) |
| **pack first; also try making room for the largest copies at the start** | 40 | 40 (0) | 40 (30) | 40 (82) | 40 (160) |

In the last row the dry run foretold the outcome, and the number of copies moved aside, in all 200 runs. It is the same
function. The old dry run took customers in the order of their ids, and the planner by size, so they could disagree even
with no packing.

Every drain now pays for a rehearsal. With 2,500 customers on 34 hosts, a dry run took 6 ms of CPU for one host, 18 for
four, and 29 to 44 for five to seventeen, which did not fit. That is one run each on a busy machine, with the scripted
nodes' work included.

## The scenario itself

`perch-lab run scenarios/nearly-full.yaml --seed N --no-pin`, three or four at a time on a busy machine. Each seed from
1 to 12 was played once, and 3 and 4 twice. Eleven pass, with the first drain done in 0.4 to 1.0 s. Seeds 3, 4, 9 and 10
needed packing, which moved 1 to 19 other copies.

**Seed 7 fails, and will.** It draws 3.92 million routes, where the others draw 3.33 to 3.61. Its copies come to 513 MB,
and four hosts may be filled to 482. No arrangement fits, so the drain is blocked and says so; nobody is moved aside,
and no packet is lost. By proportion, any seed that draws over about 3.68 million does not meet the file's premise. The
file [has since been replaced](bugs/drain-blocked-for-room.md).

## What else it found

The test that changes the leader in mid-drain lost a shadow, and packing had nothing to do with it. A new leader charges
each customer by its `expected_routes`, at a generous 100 bytes a route, and corrected that only when the customer's
turn came to be planned. So the first to be planned saw hosts far over their memory, and a shadow that would burst its
host is given up. On a nearly full site, an election could cost shadows. The first report of a copy now corrects its
charge.

A dry run also called any customer in mid-handover "not being served", and so the drain blocked. `perch patch` stops at
such an answer, and a move for load or racks could have come at that moment. This was found by reading, not in a run.
Now only what would block the real drain counts.

## Wrong guess

We had written down that a drain must move a third customer, and thought of doing so when it is blocked. That is the
second row. Most of the gain is from deciding before the room is spent.
