# Behind borders, another PE's route with two labels or an IPv6 next hop is listed nowhere

Bug BD19. Fixed. Effect: status.

**Found by** an independent test of the borders, BD19.

**How it showed.** Another PE's routes with two labels or an IPv6 next hop were in no listing.

**Cause.** A border takes such routes as withdrawn.

**Fix.** Each session keeps such routes beside the RIB, until they are withdrawn or replaced or it ends, and the border lists them last as `filtered`. In the RIB they would need a new format of its pages.

**Test.** `tests/interop/test_unusable_routes_vanish_at_a_border.py`.

**Cost.** Only 256 are kept for each peer, without their attributes. An earlier release that takes over the border forgets them.
