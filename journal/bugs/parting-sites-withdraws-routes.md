# Parting two sites withdrew their live routes for a moment, though a shared reflector had them

Bug LK5. Fixed. Effect: routing.

**Found by** an independent test of links and joined sites, LK5.

**How it showed.** Both `site` peers were given `shutdown: true`. An office lost 29,640 of 50,001 routes for 0.6 s, and packets for 0.4 s.

**Cause.** A border flushed that site's routes at once, and only then asked its reflectors for the copies that it had dropped.

**Fix.** If it has ever dropped such a copy, it keeps the routes as stale for 30 s, at both ends of the session. That is the least that any border offers, so promise 4 holds.
A refresh has no end that every reflector marks, and one that has begun an RD may not have finished it.

**Test.** `PartingSites` in `tests/border/restart_test.cc`; `tests/interop/test_parting_sites_withdraws_routes.py`.

**Cost.** In sites that share a reflector, the routes that it does not carry outlast a `shutdown` by 30 s.
