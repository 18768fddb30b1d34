# By default, a site with gateways drops customers' own MPLS in UDP

Bug KN140. Open. Effect: routing.

**Found by** a reading of the manual, KN140.

**How it shows.** With `core.remote_subnets` empty, a customer's packet for UDP port 6635 is dropped as `tunnel_port`, even between two of its own circuits. A list that lacks a site lets such packets through to that site.

**Cause.** The drop keeps a customer from forging a tunnel to a PE by way of a router that leads to the backbone. A site that is not told where the PEs are takes every address for one.

**Considered, not tried.** Dropping only for customers with `internet`, which would let a VPN with a way out of its own forge tunnels. Learning the PEs from next hops, which misses those whose routes the site does not import.
Refusing a new site that has gateways and no list; that is the likely fix, and breaks every site file that leaves it out.

**Until it is fixed.** List all core subnets and other PEs' addresses in `core.remote_subnets`. A lone site lists its own.

**Test.** `tests/interop/test_customers_own_tunnels_are_dropped.py`.
