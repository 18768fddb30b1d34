# A circuit with link-local addresses was a path MTU black hole for every other site

Bug F8. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A packet with DF for a 1,400-byte circuit numbered from 169.254/16 or fe80::/64 got no answer, and the sender's PE counted a martian.

**Cause.** The error took the circuit's link-local address as its source, and no router forwards from one.

**Fix.** An error comes from a routable address of the sandbox if it has one. If it has none, too-big comes from the packet's own destination, which is in the customer's network and passes uRPF.

**Test.** `tests/interop/test_link_local_circuits.py`, `test_a_far_site_is_told_that_its_packet_is_too_big`; `tests/forwarding/packets_test.cc`, `ThatAreTooBigAreNeverAnsweredFromALinkLocalAddress`.

**Cost.** None known.
