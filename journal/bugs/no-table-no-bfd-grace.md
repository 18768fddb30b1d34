# With `forwarding: host`, the loss of owner, standby and leader resets sessions with BFD

Bug ZC3. Fixed. Effect: outage.

**Found by** an independent test of the fix of [RC11](owner-standby-and-leader.md), ZC3.

**How it showed.** With BIRD and BFD at 3 x 300 ms, the session was reset in both of two runs.

**Cause.** A gate had the routers' BFD wait only under its lease, and one with no table has none.

**What was tried.** A gate with no lease did so for the first 300 ms of its owner's silence. But a standby can take over sooner, and in the simulator's seed 397 the replaced gate then
sent BFD beside its successor. That was undone. On paper: leases for such a gate too, which each of its failovers would have to wait out.

**Fix.** [Every customer has a table](../every-customer-has-a-table.md) and a lease at its gate, also under `forwarding: host`, and in user space if the kernel has no room.

**Test.** `tests/sim/slow_failover_test.cc`: `OwnerAndStandbyLost`; `tests/interop/test_no_table_no_bfd_grace.py`.
