# A dead site's routes stay for 77 s though BFD to it has failed

Bug YA4. Open. Effect: routing.

**Found by** an independent test of [the fix for BD12](bug-bfd-between-sites-ends-the-offer.md), YA4.

**How it shows.** A site loses power. A backup for the same prefix takes over in a second, but a summary, a default route or a second provider only after 77 s, as without BFD.

**Cause.** BFD ends at the borders, so it fails alike when only a site's hosts are away and its gates forward on. The routes are kept for that case, as a last resort.

**What was tried.** Nothing was built. To withdraw them, at once or when probes fail too, brings BD12 back, as a gate with no host answers no probe. A fix needs a sign of life from such a gate.

**Until it is fixed.** Have a backup office announce the same prefixes.

**Test.** `tests/interop/test_dead_site_draws_traffic_despite_bfd.py`.
