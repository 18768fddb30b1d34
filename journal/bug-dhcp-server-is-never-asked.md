# With two DHCP servers, one whose next hop is not yet resolved is never sent a request

Bug CT3. Open. Effect: routing.

**Found by** an independent test of the circuits, CT3.

**How it showed.** Of two DHCPv6 servers, the one behind an unresolved next hop got none of 20 requests.

**Cause.** The relay resolves a next hop only if no server was sent the request.

**Until it is fixed.** Put DHCP servers on a circuit, or behind a next hop that has a session.

**Test.** `tests/interop/test_dhcp_server_is_never_asked.py`. No fix has been tried.
