# When 80 customers lose both hosts on a busy machine, live routes are withdrawn from the backbone

Bug KN120, KN10. Open. Effect: routing.

**Found by** a reading of the project's own records, KN120, KN10.

**How it showed.** [Its run](../every-scenario.md#what-still-fails) with direct peering, beside two other labs, withdrew 106,851 routes. A node had waited for a core for 53 of the 170 s.

**Cause.** The hosts lacked CPU. Ten million routes to two reflectors take 49 s of the budget, and End-of-RIB is forced at 80 s. So the replacements may lose 30 s to reading their tables and to being slow, and no more.

These are runs of `perch-sim --scenario` with few packets, one each; seed 29505 with direct peering, and 770569 with borders. "A tenth" has a tenth of the routes and of the budget, on cores that are ten times slower.
The lab has no key for the budget, so it was lowered in `lab/model/config.cc`.

| size | backbone | CPU, against the simulator's usual | recovered after | withdrawn |
| --- | --- | --- | --- | --- |
| whole | direct | all of it | 55 s | 0 |
| a tenth | direct | all | 56 s | 0 |
| a tenth | direct | a half | 62 s | 0 |
| a tenth | direct | a third | 70 s | 0 |
| a tenth | direct | a quarter, for the hosts, from the crash | 115 s | 2,369 |
| a tenth | borders | all | 80 s | 0 |

The small runs overstate what sessions cost, as they have all 2,400. With borders the tables are back after about 50 s, and the rest is [B's second copy](renewed-offer-floods-the-reflectors.md), which has no such deadline.

**The fix is capacity:** cheaper route changes at the hosts. A later End-of-RIB would break the 120 s ([rule 4](../../docs/restarts.md)).

**Behind borders the budget is no longer a cause.** A restarted border divides what each reflector has yet to get by the time until 5 s before its End-of-RIB, and sends at that pace if it is above its share.
A table of 150 s of the share would have lost about half its routes, and now arrives whole, at about twice the share (`BudgetOfA.GivesWayByAsLittleAsAReplacementsTableNeedsToPrecedeEndOfRib`).
Hosts that need over 75 s to read their tables still lose routes, and so does direct peering, whose budget the hosts keep.

**Played again** on 32 cores that ran nothing else, with direct peering and the seed that had failed, once each. 0.2.1 and adb467ed both passed: they withdrew no route, lost no packet, and recovered after 57.5 and 58.5 s.
The busiest second had 400,475 and 400,905 updates. That bears out the first row, and says nothing of a busy machine, so it stays open.

**Until it is fixed.** Spread full tables over hosts and racks, and leave hosts CPU to spare.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k crash-80-no-copy`. It needs the whole machine. Its scenario passes on a quiet one, so the test no longer shows the bug there.
