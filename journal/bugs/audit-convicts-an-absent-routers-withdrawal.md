# The audit convicts the withdrawal of a router's routes, though the router stays away

Bug R30. Fixed. Effect: tests.

**Found by** the audit.

**How it showed.** `scripts/audit --tour long --seed 79311` reported 28 withdrawals in `routers_never_return`, all between 104 and 110 s after the fault. The replacement had rightly withdrawn those routes at 75 s.

**Cause.** No capture shows the end of a session whose two ends are cut off. Since [R24](audit-convicts-the-peers-timers.md) was narrowed, such a session counted as up until the peer's restart time had run out.

**Fix.** While the routers are away, their routes may be missing from 75 s after Perch's last message to them.

**Test.** `tests/audit/test_excuses.py`: `test_the_routes_of_a_router_that_stays_away_go_when_a_replacement_gives_it_up`.

**Cost.** The audit excuses those 6 s more.
