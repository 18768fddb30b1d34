# The kernel path sends data to a next hop that the machine's routes do not give, while probes and BGP pass and the site is `healthy`

Bug OS10. Fixed. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS10.

**How it showed.** An `ip rule` sent VXLAN to a spine. The kernel path sent all data to the main table's gateway, while the
sessions stayed up.

**Cause.** `Netlink::route` asks without ports, and nothing listens for changes of next-hop groups.

**Fix.** The kernel program has a next hop for each switch and source port, looked up with both ports. So it also shares flows among equal next hops as the socket does. Changes of nexthop objects are heard.
Rules that go by DSCP or a firewall's mark are still not applied, which the manual now says.

**Tried.** On paper, leaving a switch to the socket if its ports' routes differ. That would cost every node with two spines its fast path.

**Test.** `tests/offload/offload_test.cc`: `FollowsRulesThatGoByPorts` and `AGroupThatLosesANextHopIsNews`; `tests/interop/test_kernel_path_has_another_next_hop.py`.

**Cost.** 10 MB more of the kernel's memory on an I/O node, and 17 lookups for each switch in place of one after a change of routes.
