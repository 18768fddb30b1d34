# DHCP relay and router advertisements

Topic: packets. The DHCP relay keeps no state and belongs to the data plane. Router advertisements have timers, and are journalled.

A review sent a DHCP discover and a router solicitation on a circuit, and neither was answered. The options were argued, not raced.

## The relay

In the control plane, every message would be journalled and replayed, and it would need a way to send over the backbone, which only the data plane has.
But a relay needs no memory: a reply names the relay's address, and so the circuit, and the client. So it is a branch of `Passage`, beside the answers to pings, and a move or a crash has nothing of it to carry.
Forwarded packets never reach that branch.

What that gives up is all that needs leases: routes for delegated prefixes, and filtering sources by lease.

- Only the circuit's configured servers are heard. Otherwise anybody in the VPN, or on the Internet if the circuit has a public address, could hand out addresses and name servers there.
- RFC 3046 has a relay drop a request that has option 82 but no `giaddr`, unless the circuit is trusted. Switches that snoop DHCP send just that, and they and the server are the same customer's. So it passes.
- A server on a circuit is resolved from the start. One frame can ask for only one neighbour, so a dead server could otherwise have kept a live one from being asked for.

## Advertisements

They are off by default, as hosts on an existing circuit would take Perch for their router at an upgrade. Their timers are in `Links`, so a move neither repeats nor skips one.
A solicitation is answered by unicast and at once, under the limit for strangers' frames. RFC 4861's random delay would need a queue of waiting hosts, and guards against collisions that a VXLAN circuit does not have.

`tests/interop/test_customers_without_bgp.py` has Linux, dhclient and dnsmasq use both, in both families, with one server on another circuit and one across the VPN.
