# The status does not name a core gateway that sessions and flows have gone around

Bug PX1e. Open. Effect: status.

**Found by** reading the fix of [PX1](bug-half-dead-gateway-parts-a-vpn.md), and an independent test.

**How it shows.** One gateway of two answers ARP, and forwards no BGP or nothing at all. The site has no spare gateway left, and `perch status` does not say so.

**Cause.** Each sandbox and each connection finds its own way, and reports nothing of it to the leader.

**Test.** Expected to fail: `tests/interop/test_detours.py`: `test_the_status_names_a_gateway_that_all_have_left`.

**Until it is fixed.** Watch each gateway's own counters. `perch show neighbours CUSTOMER` calls one that forwards nothing `not_forwarding`.
