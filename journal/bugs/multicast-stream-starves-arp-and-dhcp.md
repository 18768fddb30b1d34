# A multicast stream of 100 Mbit/s on a customer's LAN makes up to half of its ARP and DHCP requests fail

Bug PB8. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB8.

**How it showed.** Beside 10,000 multicast packets a second, about half of the LAN's DHCP and ARP requests failed.

**Cause.** Every multicast frame is charged to the bucket that ARP and DHCP need.

**Fix.** Only ARP, ND, RARP, router solicitations, MLD queries and DHCP are charged to the rate of broadcasts. Other multicast has a bucket of its own, since a sandbox needs only a sample of it, to see that a station has moved.

**Test.** `Gate.PassesArpAndDhcpBesideAMulticastStream`, and `tests/interop/test_multicast_stream_starves_arp_and_dhcp.py`.

**Cost.** None.
