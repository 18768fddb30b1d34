# Disabling a circuit deprecated its hosts' IPv6 addresses, though a second router served the LAN

Bug YF1. Fixed. Effect: routing.

**Found by** an independent test of the fixes to circuits, YF1.

**How it showed.** 20 s later a host had only a deprecated address, and no route to its own subnet. No release had this.

**Cause.** The fix of CT20 had a circuit that ends take back its subnets and DNS servers.

**Fix.** It takes back only the router (RFC 4861, 6.2.5).

**Cost.** The hosts of a removed circuit keep their addresses.

**Test.** `tests/interop/test_other_routers_subnet_is_taken_back.py`.
