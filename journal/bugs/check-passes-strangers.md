# `perch check` said that nothing collided when strangers in two sites had one route target

Bug A43. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** A fleet file lacked a site, and `rival` in one site was given the target of `acme` in another. `perch
check` listed the target among those that span sites, and exited 0.

**Cause.** It could not tell that from a VPN that was meant, since `--share-targets` leaves no trace, and so took every
such target for meant.

**Fix.** A target is a collision unless all its sites hang together by customers that have one name, or that name each
other for it in `vpn.shared_targets`. `GET /v1/identities` gives those consents.

**Test.** `tests/cli/test_fleet.py`: `test_a_target_spans_sites_only_on_purpose`, which used to expect 0 for just this
case.

**Cost.** A VPN that spans sites under different names makes `perch check` exit 1 until its customers name each other,
and their controllers are new enough to say so.
