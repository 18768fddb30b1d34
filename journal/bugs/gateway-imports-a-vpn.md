# An Internet gateway that is given a VPN's target opens that VPN to the Internet

Bug G392. Fixed. Effect: isolation.

**Found by** a review, with BIRD on a running site.

**How it showed.** A customer with `internet: gateway` was given the same `vpn` as another, as a copied template would do, and `perch apply` accepted it. The upstream router was sent the other's private 10.1.0.0/16, and its pings arrived there. The manual says that a gateway has no VPN of its own.

**Cause.** A gateway exports nothing under its `vpn` targets, but `imported_targets` still included them, and no check of the config refused them.

**Fix.** `perch apply` refuses a gateway with `vpn.import_targets`. And a gateway imports only `customers`, whatever its config says, since the target that the controller gives every customer could be shared too.

**Test.** `tests/interop/test_internet_isolation.py`: `test_a_gateway_imports_no_vpn`. `tests/border/internet_test.cc`: `Internet.AGatewayImportsNoVpn`.
