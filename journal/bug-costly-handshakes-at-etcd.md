# With no key, a few handshakes a second at etcd's ports can cost the site its leader

Bug E1. Open.

**How it showed.** A stranger showed each member's peer port a chain whose issuer has an RSA key of 240,000 bits. With
182 handshakes in 20 s, and all three controllers on four cores, the status at times named no leader. Ten times as many
handshakes with an ordinary chain did nothing. Forwarding does not depend on it, and nothing is lost.

**Cause.** etcd does its own TLS, so [our screening](bug-costly-certificate.md) never sees the chain. Debian's is built
with Go 1.19.8, which checks a signature with a key of any size.

**Tried.** Nothing has been built. etcd has no flag that bounds a key, and a filter by address would refuse members,
since etcd does not bind its own connections. What is left is for `perchd` to end TLS in front of its member.

**Test.** Expected to fail: `tests/daemon/test_costly_etcd_handshake.py`:
`test_a_strangers_handshakes_with_etcd_cost_the_site_no_leader[30000]`.

**Cost.** None known.

**Until it is fixed.** Let only the controllers reach `etcd_client_port` and `etcd_peer_port` (7479 and 7478), by a
firewall.
