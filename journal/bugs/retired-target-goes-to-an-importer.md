# A stranger without `vpn.external` was given a retired target, and met the former user's offices on other PEs

Bug QI5. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A florist got the route of a deleted bank's office, and 40 of 40 packets went to that PE.

**Cause.** A VPN without `external` counted as out of other PEs' reach. But that key only filters what goes to a reflector.

**Fix.** In a site with a reflector or an ASBR, every VPN is held to the retired targets.

**Cost.** Such a site gives no target to a second tenant. Its first reflector is refused while a stranger has a retired target. A stranger that has one already keeps it, as nothing says that the former user had offices elsewhere.

**Test.** `NorDoesAVpnThatOnlyImportsFromOtherPesGetIt` in `tests/controller/holds_test.cc`.
