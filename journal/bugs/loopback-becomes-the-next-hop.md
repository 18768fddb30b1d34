# An IPv6 loopback on a link-local circuit makes the router drop every route

Bug RT3. Fixed. Effect: routing.

**Found by** an independent test of routing, RT3.

**How it showed.** A circuit with a session between fe80::1 and fe80::2 was given fd00:ff::1/128. All routes were sent again with that next hop, and BIRD and FRR refused them.

**Cause.** Our next hop was the circuit's first address that is not link-local, though no router can share a /128.

**Fix.** An address with a subnet comes first, in either family, then a link-local one, and a loopback last. For a multihop neighbour a loopback still comes before a link-local address.

**Test.** `tests/interop/test_loopback_becomes_the_next_hop.py`.

**Cost.** At the upgrade from 0.2.0, a router on a circuit with a loopback is sent its routes once more.
In one run with IPv6 over an IPv4 session, on a circuit with only a /128 and a link-local address, OpenBGPD resolved the link-local next hop on the wrong interface. It used to be sent the /128. Its forwarding was not tested.
