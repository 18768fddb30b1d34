# Customers of two sites can be given one hand-written RD or route target

Bug M5. Fixed. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** Through the API, a rollback, a fleet file that lacks a site, or two people at once. Two sites that were given
one number also handed out the same route targets, RDs and MACs.

**Cause.** Only `perch` compares sites. No controller knows of another site.

**Tried.** What controllers hand out is now made of both the site's number and its pool, so one number for two sites no longer joins
their customers. An RD has room for only the last 23 bits of the address.

Values that are written by hand were then given up, with a proof: an operator who gives `florist` in Frankfurt the target of `bank` in
Amsterdam by mistake, and one who means them to share a VPN, send Frankfurt the same requests, and the reflectors send it the same
routes. That holds only while sharing need not be said in the config, and a route does not say whose it is.

**Fix.** Each site still accepts the target, but [routes name their tenant](../tenant-marks.md), and the two sandboxes refuse each
other's. The status says so. A sandbox [leaves an RD](../colliding-rds.md) under which it sees a stranger's route. Both entries say what is left.

**Test.** `tests/interop/test_tenants.py`, with two sites behind BIRD, FRR and GoBGP, through moves; and `tests/bgp/tenant_test.cc`. The
earlier test wanted one of the sites to refuse the config, which no site can know to do. For what controllers hand out,
`tests/controller/unnumbered_sites_test.cc`.

**Cost.** A new VPN whose customers have different names in different sites must say so, by `tenant`, `vpn.shared_targets` or
`--share-targets`.
