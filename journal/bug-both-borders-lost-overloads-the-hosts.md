# After both borders of a full site are lost, its hosts are overloaded for two minutes

Bug BL1. Open. Effect: overload.

**Found by** the first run of `borders-lost`, with seed 91003 on 32 cores.

**How it showed.** Both hosts of both borders were killed, with 1,000 changes and 200,000 packets a second. The borders had their tables again after 57 and 58 s. No route was withdrawn from the backbone, none was stale for over 28 s, and none was wrong at the end.
But the hosts used 3,229 s of CPU in under three minutes, a change took up to 70 s, and two customers with full tables lost 12 packets about a minute after the fault. B's shadow was copied three times, and the reflectors were still sending B their tables after 160 s.

**Cause,** of the CPU time, from a run with a thirtieth of the routes. A sandbox holds back each route that a lagging border sends first, for 10 s ([rule 7](../src/border/rules.md)). It lists 8,192 such prefixes, and had 130,000.
Beyond that it walks its whole table whenever a hold ends, which is every second. That took two thirds of a core for two tables of 400,000 routes and their shadows. The lost packets and the 70 s are not traced.

**Considered, not tried.** Walking every 5 s when the list has overflowed would cost a fifth, but some holds would last 15 s. A longer list would have to be copied in slices.

**Until it is fixed.** Keep the four hosts of a pair in different racks.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k borders-lost`. It needs the whole machine.
