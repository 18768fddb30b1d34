# Whoever reached a sandbox's core address could send into its VPN

Bug F15. Fixed. Effect: isolation.

**Found by** a review.

**How it showed.** A datagram from an address that was no PE reached a customer's host, with a forged inner source. The threat model trusted the core circuit, but its gateways route from anywhere.

**Cause.** Only the label was checked, and labels count up from 17.

**Fix.** A tunnel must come from a [known PE](../known-pes.md), on the fast and the slow path alike. Others are counted as `unknown_pe`, and get no ICMP. Customers' packets to the tunnel port of a core
subnet are counted as `tunnel_port`.

**Test.** `tests/forwarding/tunnel_filter_test.cc`, `tests/sandbox/known_pes_test.cc`, and `test_tunnels_are_let_in_only_from_known_pes` in `tests/interop/test_other_pes.py`.

**Cost.** 20 to 100 ns for a packet from the backbone. A one-way VPN needs `vpn.tunnel_sources`. A new PE's packets are dropped until its first route has arrived. Source addresses can be forged, so the
backbone's edge must still filter the port.
