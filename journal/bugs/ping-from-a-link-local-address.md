# `perch ping` says that a live host across the VPN does not answer, if a circuit is numbered from 169.254.0.0/16

Bug CT14. Fixed. Effect: status.

**Found by** an independent test of the circuits, CT14.

**How it showed.** `perch ping` got no answer from a live host across the VPN.

**Cause.** It sends from the sandbox's lowest address, even if that is link-local.

**Fix.** A ping takes a routable source if there is one, unless it is for a neighbour on a link-local subnet.

**Test.** `OwnPing.HasALinkLocalSourceOnlyOnItsOwnLink`, and `tests/interop/test_ping_from_a_link_local_address.py`.

**Cost.** None.
