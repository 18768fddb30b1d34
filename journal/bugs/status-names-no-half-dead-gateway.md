# The status does not name a core gateway that sessions and flows have gone around

Bug PX1e. Fixed. Effect: status.

**Found by** reading the fix of [PX1](half-dead-gateway-parts-a-vpn.md), and an independent test.

**How it showed.** One gateway of two answers ARP, and forwards no BGP or nothing at all. The site has no spare gateway left, and `perch status` does not say so.

**Cause.** Each sandbox and each connection finds its own way, and reports nothing of it to the leader.

**Considered.** Reporting each session's detour. Any loss causes one, and it lasts as long as the connection, so the status would blame sound gateways for good.

**Fix.** Each sandbox reports the gateways that return none of its probes while another does, and the status has `gateway_failing`. While one of its sessions has a detour, it also hands each gateway a SYN for its own port 179, and reports those that return none.

**Test.** `tests/interop/test_detours.py`: `test_the_status_names_a_gateway_that_all_have_left`.

**Cost.** One more packet for each gateway every 9 s, from a sandbox that has a detour.
