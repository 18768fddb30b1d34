# With `forwarding: host`, the loss of owner, standby and leader reset sessions with BFD

Bug ZC3. Fixed. Effect: outage.

**Found by** an independent test of the fix of [RC11](bug-owner-standby-and-leader.md), ZC3.

**How it showed.** With BIRD and BFD at 3 x 300 ms, the session was reset in both of two runs.

**Cause.** A gate had the routers' BFD wait only under its lease, and one with no table has none.

**Tried.** On paper: leases for such a gate too. Each of its failovers would then have to wait one out.

**Fix.** A gate also does so for the first 300 ms of its owner's silence, by a clock that runs on through its own stalls. The owner reports the gate as lost only after 400 ms.

**Test.** `tests/sim/slow_failover_test.cc`: `OwnerAndStandbyLost`; `tests/interop/test_no_table_no_bfd_grace.py`.

**Cost.** As for RC11: if no leader comes, these routers too notice the loss only after about 3.3 s.
