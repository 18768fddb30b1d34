# With no key, a machine at a dead controller's address cost the site its leader

Bug A15. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** One of three controllers was down, and a stranger answered at its etcd ports with [a costly chain](costly-handshakes-at-etcd.md).
Another controller then used 1.4 cores, and within 5 s the site had no leader.

**Cause.** The proxy screened only the connections that a member takes. etcd and gRPC checked the certificates of those that they
dial themselves.

**Fix.** Both now dial through `daemon/etcd/dial_screen.cc`, an HTTP proxy on loopback. It passes on nothing from a server until that
has shown one small certificate, of a controller at that address, that is not revoked. It can read that because the ports speak only
TLS 1.2. A member's URL without TLS is refused. etcd leaves the proxy out for loopback addresses, where no other machine can answer.

**Test.** `tests/security/test_impostor_controller.py`: `test_a_costly_chain_costs_those_who_call_it_nothing`; `tests/daemon/dial_screen_test.cc`

**Cost.** One more local hop on each connection to another controller's member, and two more ports on 127.0.0.1. etcd's ports no longer
offer TLS 1.3, so a controller of this release cannot dial an earlier one's member, which does.
