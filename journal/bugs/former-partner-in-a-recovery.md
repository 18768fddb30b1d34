# In a recovery a removed partner kept its routes, and a disabled router ended everybody's

Bug GD6, CR4, RV11, RC9. Fixed. Effect: isolation.

**Found by** independent tests of the guards, of stalls, of recoveries and of the whole site: GD6, CR4, RV11 and RC9. A review of the design had it as lead DR9.

**How it showed.** While `bank` recovered, it took `florist` out of its `shared_targets`. The florist went on getting its packets until the sweep, 74 s later.
In another recovery `perch disable` named one router, and the traffic to another lost 2,905 of 3,244 packets.

**Cause.** The gate dropped the whole last table when a key on a list changed, and kept all of it otherwise. The list lacked `shared_targets`, `extranet_targets`, `tenant`, `multihop`, the Internet's `defaults` target and static routes that discard.

**Fix.** `io/tables/key_effects.cc` classifies every key, and a key that it lacks counts as taking all routes away. A test walks the config's schema, and fails for such a key.
Each source of routes has a scope, by prefix and next hop, and a lost source takes only the last routes within it. If it is the backbone's, the PEs from before the restart go too.

**Test.** `tests/io/route_sources_test.cc`, and `LostHostsAndRouter` in `tests/sim/lost_hosts_test.cc`. With real processes, `test_former_partner_in_a_recovery.py` and `test_unrelated_change_ends_last_routes.py` in `tests/interop`.

**Cost.** The gate keeps no route's targets or attributes. So one lost partner takes all the VPN's last routes that the replacement has not confirmed, and a changed import policy all of that neighbour's.
A route whose next hop is another, unchanged neighbour counts as that one's. The routes go at 1,024 a round, where the table went in one step. An I/O node keeps about 64 bytes for each source, in place of 8.
