# With two DHCP servers, one whose next hop is not yet resolved is never sent a request

Bug CT3. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT3.

**How it showed.** Of two DHCPv6 servers, the one behind an unresolved next hop got none of 20 requests.

**Cause.** The relay resolves a next hop only if no server was sent the request.

**Fix.** The request waits for each unresolved next hop, and then goes only to the servers behind that one. One request starts the search for only one neighbour, so with several unknown ones the others begin with the client's next request.

**Test.** `DhcpRelay.SendsARequestOnceToEachServerThoughOneMustBeAskedFor`, and `tests/interop/test_dhcp_server_is_never_asked.py`.

**Cost.** Each request for a dead server now counts as `unresolved`.
