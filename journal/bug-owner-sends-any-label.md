# An owner's stolen key can send packets under another customer's label

Bug C3. Open. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With the key of one customer's owner, a packet left for the backbone with the address and the label of another customer's sandbox, which would deliver it. No customer can do that, only a host's key.

**Cause.** The gate checks the source of a packet on the core circuit, but not its destination or label.

**Tried.** The gate has nothing to check them by. Which labels a customer may use follows from the routes that it has imported, and only its hosts have those: the thief would be the gate's source. The
config does not tell either, as routes of other sites' and other vendors' PEs arrive with labels that nobody here has assigned. Nor can the receiver check, as RFC 4364 lets a PE send to a VRF that has no
route back to it, and another vendor's PE would not. Every PE of such a VPN is trusted in this way (RFC 4364, section 13.1). To end that, gates would have to hold BGP sessions and every customer's routes, which the design rules out.

**Test.** Expected to fail: `tests/security/test_nodes.py`: `test_an_owner_cannot_use_another_customers_label_on_the_backbone`.

**Cost.** None known.

**Until it is fixed.** Guard a host's key as you would a PE router, and revoke it if it is lost. The outer source address of such packets names the sandbox that was used.
