# With no key, a few handshakes a second at etcd's ports could cost the site its leader

Bug E1. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A stranger showed each member's peer port a chain whose issuer has an RSA key of 240,000 bits. With
182 handshakes in 20 s, and all three controllers on four cores, the status at times named no leader.

**Cause.** etcd did its own TLS, so [our screening](costly-certificate.md) never saw the chain. Debian's is built
with Go 1.19.8, which checks a signature with a key of any size, and has no flag that bounds one. A filter by address would
refuse members, since etcd does not bind its own connections.

**Fix.** The member listens only on Unix sockets in a private folder. `daemon/etcd/tls_proxy.cc` takes its two ports, screens and
rations handshakes as the API does, and relays controllers' connections. It is a process of its own, so a controller that stalls
does not stall its member. The screening now reads TLS 1.2 too. Those that the member
dials are [screened too](impostor-at-a-controllers-address.md).

**Test.** `tests/daemon/test_costly_etcd_handshake.py`

**Cost.** One more process for each controller, and one more local hop for each request to etcd and each message between members.
`data_dir` has a folder `sockets`, which a copy can leave out. A member that is started by hand needs its own `--listen` flags.
