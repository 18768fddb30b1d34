# By default, a customer could send tunnels to another site's sandboxes

Bug KN34. Fixed. Effect: isolation.

**Found by** an independent test of the guards, KN34.

**How it showed.** A VPN led to a router that reached another site's core. 10 of 10 tunnelled packets with a forged PE's address entered a stranger's VPN there.

**Cause.** UDP 6635 was dropped only toward the site's own core subnet and `core.remote_subnets`, which is empty by default.

**Fix.** While that list is empty, a site with gateways drops the port toward every IPv4 address. A first try did so only if the borders had peers. It passed its unit test and failed on a real site, as a customer's sandbox is not told the borders' peers.

**Test.** `TunnelPort.IsClosedEverywhereIfTheSiteDoesNotSayWhereThePesAre`, and `tests/interop/test_tunnels_to_another_site.py`.

**Cost.** Customers' own MPLS in UDP over IPv4 needs `core.remote_subnets` to be set. A list that is set must be complete.
