# After both borders of a full site are lost, its hosts are overloaded for two minutes

Bug BL1. Open. Effect: overload.

**Found by** the first run of `borders-lost`, with seed 91003 on 32 cores.

**How it showed.** Both hosts of both borders were killed, with 1,000 changes and 200,000 packets a second. The borders had their tables again after 57 and 58 s. No route was withdrawn from the backbone, none was stale for over 28 s, and none was wrong at the end.
But the hosts used 3,229 s of CPU in under three minutes, a change took up to 70 s, and two customers with full tables lost 12 packets about a minute after the fault. B's shadow was copied three times, and the reflectors were still sending B their tables after 160 s.

**Cause,** from runs with a thirtieth of the routes. A sandbox held back each route that a lagging border sent first, for 10 s ([rule 7](../../src/border/rules.md)). It lists 8,192 such prefixes, and had 130,000.
Beyond that it walked its whole table whenever a hold ended, which was every second. That took two thirds of a core for two tables of 400,000 routes and their shadows.

**Fixed so far.** Those holds were themselves wrong, and lost the packets: [BL2](resent-routes-wait-as-echoes.md). And holds that do not fit the list, as when a lagging border sends a large table that is really new, are now queued by their ends, at four bytes for a /24.
Each is looked at once, when it ends. The whole table is walked only beyond 4 MB of those, or when a lost session or a revisit may end holds early. Release 0.2.1 drops the queue, and is told that the list lacks some.
The queue alone took the hosts' CPU from 121 to 102 s, in one run of each on two busy cores. To walk every 5 s was not chosen, as some holds would last 15 s.

**What is left.** The full site has not been played since. In the small one a change still took 13 s, behind the tables.

**Until it is fixed.** Keep the four hosts of a pair in different racks.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k borders-lost`. It needs the whole machine.
