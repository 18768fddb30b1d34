# An Internet gateway that is given a VPN's target opens that VPN to the Internet

Bug G392. Open. Effect: isolation.

**Found by** a review, with BIRD on a running site.

**How it showed.** A customer with `internet: gateway` was given the same `vpn` as another, as a copied template would do, and `perch apply` accepted it. The upstream router was sent the other's private 10.1.0.0/16, and its pings arrived there. The manual says that a gateway has no VPN of its own.

**Cause.** A gateway exports nothing under its `vpn` targets, but `imported_targets` still includes them, and no check of the config refuses them. The two must have one tenant, or share the target.

**Test.** Expected to fail: `tests/interop/test_internet_isolation.py`: `test_a_gateway_imports_no_vpn`.

**Until it is fixed.** Give a customer with `internet: gateway` no route target.
