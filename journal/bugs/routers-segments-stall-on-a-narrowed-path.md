# When the path from a router narrows under a session, its next large update resets the session

Bug G614b. Open. Effect: routing.

**Found by** reading the fix of [G614](path-narrows-under-a-session.md), and an independent test. It is what is left of that bug.

**How it shows.** The path between a gate and a customer's switch begins to drop packets over 1,400 bytes, both ways and without ICMP. The status says `path_mtu`. BIRD then sends 3,000 routes, and the hold timer ends the session.

**Cause.** Perch lowers only its own segments. The router keeps the MSS of the handshake, and nothing moves the customer to a standby whose path is wide.

**Test.** Expected to fail: `tests/interop/test_narrow_paths_that_remain.py`: `test_a_routers_table_arrives_once_its_path_is_known_to_be_narrow`.

**Until it is fixed.** When the status says `path_mtu`, drain that I/O node. On Linux routers, set `net.ipv4.tcp_mtu_probing` to 1.
