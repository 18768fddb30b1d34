# A packet from the Internet put a DHCP offer on a private LAN

Bug CT6. Fixed. Effect: isolation.

**Found by** an independent test of the circuits, CT6.

**How it showed.** An offer with the server's address as its source, sent to the sandbox's public address, was relayed to a private circuit. The review of the design found it too, as DR4.

**Cause.** The relay chose the circuit by `giaddr`, and believed the source address however the packet had come.

**Fix.** A reply must be addressed to the relay address that it names, and come by a way that leads to the server (`Passage::may_come_from`). For a server behind a router, the circuit's `urpf` decides, as a site with two routers may answer by either.

**Test.** `DhcpRelay.TakesAReplyOnlyAtItsRelayAddressAndFromWhereTheServerIs`, and `tests/interop/test_dhcp_reply_from_the_internet.py`.

**Cost.** A few lookups for each reply. Replies still pay no rate of their own.
