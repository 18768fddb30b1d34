# Two sites can still be given one number, or two customers one hand-written RD or route target

Bug M5. Open.

**How it showed.** Through the API, a rollback, a fleet file that lacks a site, or two people at once.

**Cause.** Only `perch` compares sites. No controller knows of another site.

**Tried.** Sites that leave out their number [no longer collide](bug-unnumbered-sites.md). For numbers that are written
out, nothing was built: a sandbox cannot tell a colliding route target from a VPN that spans sites, so the controllers
would have to ask each other.

**Test.** `tests/controller/unnumbered_sites_test.cc`: `SitesWithOneNumber.DoNotHandOutTheSameRouteTarget`, expected to
fail

**Cost.** None known.

**Until it is fixed.** List every site in the fleet file, and run `perch check` after each change that did not go
through `perch apply`.
