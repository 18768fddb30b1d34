# The kernel path sends data to a next hop that the machine's routes do not give, while probes and BGP pass and the site is `healthy`

Bug OS10. Open. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS10.

**How it showed.** An `ip rule` sent VXLAN to a spine. The kernel path sent all data to the main table's gateway, while the
sessions stayed up.

**Cause.** `Netlink::route` asks without ports, and nothing listens for changes of next-hop groups.

**Until it is fixed.** Set `fast_path: udp` on an I/O node whose routes depend on ports.

**Test.** `tests/interop/test_kernel_path_has_another_next_hop.py`. No fix has been tried.
