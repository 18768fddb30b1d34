# By default, a site with gateways dropped customers' own MPLS in UDP

Bug KN140. Fixed. Effect: routing.

**Found by** a reading of the manual, KN140.

**How it showed.** With `core.remote_subnets` empty, a customer's packet for UDP port 6635 was dropped as `tunnel_port`, even between two of its own circuits. A list that lacked a site let such packets through to that site.

**Cause.** The drop keeps a customer from forging a tunnel to a PE by way of a router that leads to the backbone. A site that was not told where the PEs are took every address for one.

**Considered.** Dropping only for customers with `internet`, which would let a VPN with a way out of its own forge tunnels. Learning the PEs from next hops, which misses those whose routes the site does not import.
Taking a site without peers for a lone one, which opens the sites that share its backbone and are not joined to it.

**Fix.** There is no default. A site that gains gateways, or loses its list, is refused. So is a newly joined site whose border is outside the list, as a lone site's list would otherwise be forgotten then.
A site that is stored, in a backup or in the history stays as it is, and drops the port everywhere until it gets a list: to open it unasked would bring [KN34](tunnels-to-another-site.md) back.

**Test.** `tests/interop/test_customers_own_tunnels_are_dropped.py`, `tests/interop/test_upgrade_keeps_what_is_now_refused.py` and `tests/controller/backbone_test.cc`.

**Cost.** One more line in the file of every new site that has gateways. Nothing checks that the list has other vendors' PEs, or sites that meet only at a reflector.
