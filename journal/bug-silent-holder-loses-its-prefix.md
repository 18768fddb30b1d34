# The API can give a stranger another site's public prefix while nobody announces it

Bug KN37b. Open. Effect: isolation.

**Found by** a reading of [the fix for KN37](bug-api-gives-away-another-sites-prefix.md).

**How it showed.** A bank had 203.0.113.0/24, and its router had withdrawn it. In another site, `POST /v1/apply` gave a stranger half of it.

**Cause.** The leader knows other sites only by their routes. By reading, it likewise misses the routes of a sandbox of 0.2.0, which name no tenant, and the Internet targets of other sites if its own has none.

**What was considered.** A sandbox could announce each of its `public_prefixes` for good, as a claim that nobody forwards by. That needs a route target that no gateway imports, also of other vendors or of 0.2.0, and that every reflector passes.
It would still miss a site that is cut off, as every design must.

**Until it is fixed.** Assign public prefixes with `perch apply` and the whole fleet file, and run `perch check` after any other change or rollback.

**Test.** `test_a_stranger_is_refused_a_prefix_that_its_holder_does_not_announce` in `tests/interop/test_api_gives_away_another_sites_prefix.py`.
