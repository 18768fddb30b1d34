# Half-way through a new table, the leader gives its room to others

Bug SM2. Open. Effect: overload.

**Found by** an independent test, which played `nearly-full.yaml` with seed 5103 on four busy cores, where the tables took 45 s to come.

**How it showed.** The first placement fitted. While the tables came, the leader moved six or more large customers' copies to the one host without a border, for `load`. That host filled, and closed three or four sessions with "out of resources".
In two of three runs the lab gave up with sessions still down. In the third a drain was then blocked for want of room. One of the three ran 3a4c58bd8, which has no huge pages, so those are not the cause.

**Cause.** `Customer::footprint()` adds a guess for the `expected_routes` that have yet to come, and subtracts the sandbox's `routes` for those that have. But these are paths, and each prefix of the backbone has two, one from each border or reflector.
So at half of such a table nothing more is expected. In the test the plan is 19.2 MB with no routes, 0.97 MB half-way, and 1.92 MB at the end. The manual does not say which of the two `expected_routes` counts. The lab gives it prefixes.

**Considered, not tried.** The leader is told only paths, so sandboxes could report `Table::prefixes()`, by a new field in `ReplicaReport` and `Figures`. Or the guess could stand until each peer has sent End-of-RIB, and no move that is only for load be made until then.

**Until it is fixed.** In `expected_routes`, count each route from the backbone twice.

**Test.** `tests/interop/test_plan_shrinks_in_mid_table.py` shows the plan. It does not fill a host.
