# When a border restarts, a hub loses the live routes of every branch past the 4,096th

Bug QM3. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** With 4,500 branches, the hub's router is sent 404 withdrawals at once. The routes return when the replacement has learned them again.

**Trigger.** A hub imports over 4,096 branches at other PEs, each with its own RD. Only one border has their reflector, and that border loses both hosts.

**Cause,** as read. `LostBorder::look_at()` in `routing/lost_border.cc` spares only the first `kMostSparedRds`. It removes the rest as outvoted, though the other border has nothing in those RDs.

**Until it is fixed.** Have both borders hear every route, from one reflector or from one each.

**Test.** `tests/interop/test_lost_border_takes_routes_past_4096_rds.py`.
