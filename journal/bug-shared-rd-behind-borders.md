# Behind borders, a stranger with the same RD hides a route even between offices of one site

Bug BD16. Open. Effect: routing.

**Found by** an independent test of the borders, BD16.

**How it showed.** A stranger in another site announced a prefix under a bank's RD. The bank's branch lost its own head office's
route.

**Cause.** A border chooses one route for each RD and prefix, even among routes that nobody imports.

**Until it is fixed.** Let Perch hand out the RDs, or run `perch check` over the whole fleet.

**Test.** `tests/interop/test_shared_rd_behind_borders.py`. No fix has been tried.
