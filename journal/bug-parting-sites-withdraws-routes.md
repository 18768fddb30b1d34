# Parting two sites withdraws their live routes for a moment, though a shared reflector has them

Bug LK5. Open. Effect: routing.

**Found by** an independent test of links and joined sites, LK5.

**How it showed.** Both `site` peers were given `shutdown: true`. An office lost 29,640 of 50,001 routes for 0.6 s, and packets for 0.4 s.

**Cause.** A border flushes that site's routes at once, and only then asks its reflectors for the copies that it had dropped.

**Until it is fixed.** Part two sites at a quiet time.

**Test.** `tests/interop/test_parting_sites_withdraws_routes.py`. No fix has been tried.
