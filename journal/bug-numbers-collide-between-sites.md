# Customers of two sites can be given one hand-written RD or route target

Bug M5. Open. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** Through the API, a rollback, a fleet file that lacks a site, or two people at once. Two sites that were given
one number also handed out the same route targets, RDs and MACs.

**Cause.** Only `perch` compares sites. No controller knows of another site.

**Tried.** What controllers hand out is now made of both the site's number and its pool, so one number for two sites no longer joins
their customers. An RD has room for only the last 23 bits of the address.

For values that are written by hand no site can do better alone. An operator who gives `florist` in Frankfurt the target of `bank` in
Amsterdam by mistake, and one who means them to share a VPN, send Frankfurt the same requests, and the reflectors send it the same
routes. Frankfurt must accept the second, as it must a target shared with a router that is not Perch, so it accepts the first. To
tell them apart, sites would have to know and ask each other, and the brief has no site depend on another. So this is given up.

**Test.** `tests/controller/unnumbered_sites_test.cc`: `SitesWithOneNumber`, `SitesWithOnePool` and `ASmallPool` pass.
`TwoSites.DoNotGiveStrangersOneHandWrittenRouteTarget` is expected to fail.

**Cost.** All new customers get route targets of the form ADDRESS:NUMBER. These come round again after 256 ids for each address
of the pool, and those in use are then passed over.

**Until it is fixed.** List every site in the fleet file, and run `perch check` after each change that did not go
through `perch apply`.
