# With `bfd` between sites, a site whose hosts restart is withdrawn everywhere after 0.9 s, though its gates still forward

Bug BD12. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD12.

**How it showed.** One site's hosts restarted while its gates forwarded. The other site dropped its route after 0.9 s, and lost
1,400 of 1,600 packets.

**Cause.** A border flushes a peer's routes when BFD fails, though no packet crosses another site's border.

**Fix.** Between sites a failure of BFD ends the session gracefully, and the routes become a last resort. Merely keeping them was tried first, and left a dark site's gateway in use until probes found it silent.

**Test.** `tests/border/restart_test.cc`: `AFailureOfBfdKeepsAnotherSitesRoutes`. On real processes, `tests/interop/test_bfd_between_sites_ends_the_offer.py`.

**Cost.** With BFD, a dead site's routes stay as a last resort [for 3 s more](dead-site-draws-traffic-despite-bfd.md).
