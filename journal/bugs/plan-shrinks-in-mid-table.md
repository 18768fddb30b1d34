# Half-way through a new table, the leader gave its room to others

Bug SM2. Fixed. Effect: overload.

**Found by** an independent test, which played `nearly-full.yaml` with seed 5103 on four busy cores, where the tables took 45 s to come.

**How it showed.** The first placement fitted. While the tables came, the leader moved six or more large customers' copies to the one host without a border, for `load`. That host filled, and closed three or four sessions with "out of resources".
In two of three runs the lab gave up with sessions still down. In the third a drain was then blocked for want of room. One of the three ran 3a4c58bd8, which has no huge pages, so those are not the cause.

**Cause.** `Customer::footprint()` adds a guess for the `expected_routes` that have yet to come, and subtracted the sandbox's `routes` for those that had. But these are paths, and each prefix of the backbone has two, one from each border or reflector.
So at half of such a table nothing more was expected. In the test the plan was 19.2 MB with no routes, 0.97 MB half-way, and 1.92 MB at the end.

**Fix.** A host reports how many of the routes repeat others: all from the backbone's peers, but for those of the peer that has sent most. The leader leaves them out. The manual now says that such a route counts once.

**Not chosen.** To count prefixes would keep room for ever where two gateways send the same ones, and the manual tells those customers to expect both. To let the guess stand until End-of-RIB fails for a table that comes after it, as in the test.

**Cost.** Where two reflectors send different routes, the smaller part is taken for repeats, and its 100 bytes a route stay planned. So do those of a customer whose `expected_routes` counts both copies.

**Test.** `tests/interop/test_plan_shrinks_in_mid_table.py` shows the plan. It does not fill a host, and `nearly-full.yaml` was not played again.
