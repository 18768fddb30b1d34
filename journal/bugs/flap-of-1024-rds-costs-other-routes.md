# After routes of over 1,024 RDs are withdrawn, other RDs' new routes take 10 s, and a border's restart withdraws their live ones

Bug QM4. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** For 110 s after the withdrawals, a new route behind border A reaches the hub's router 9.7 s late. If A loses both hosts then, the router loses the live routes behind A for 9.5 s.

**Trigger.** A hub has branches that only border A hears of, and others that only B does. Routes of 1,100 RDs behind B are withdrawn once. With 1,000 RDs nothing happens.

**Cause,** as read. Past `kMostRds`, `BorderPair::note_paces()` in `routing/border_pair.cc` puts all further RDs into one entry, which `find_paces()` gives to every RD that has none. So A seems to lag in RDs of which B has never spoken.
Each further withdrawal renews that entry, so in a busy VPN it need never end.

**Until it is fixed.** Have both borders hear every route. A route that both have passed on does not wait.

**Test.** `tests/interop/test_flap_of_1024_rds_costs_other_routes.py`.
